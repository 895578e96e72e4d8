//! Bundles carry every packet once and in order, within their size, and open only as they should.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use surefoot_game::Time;
use surefoot_wire::bundle::map::{Answer, Query};
use surefoot_wire::bundle::{
    Bundler, CONNECTION_ID_LIMIT, ConnectionId, Direction, OVERHEAD_BYTES, Shape, Unbundler,
    Unopened,
};
use surefoot_wire::{Entropy, Keyring, MAX_PACKET_BYTES, Secret};

const WAITING: Shape = Shape { bytes: 1_412, wait_us: 1_000 };
const TO: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7000);

type Parcel = (u32, Vec<u8>);

fn keyring(secrets: &[u8]) -> Keyring {
    Keyring::for_relays(&secrets.iter().map(|byte| Secret([*byte; 32])).collect::<Vec<_>>())
        .unwrap()
}

fn bundler(shape: Shape) -> Bundler {
    let mut bundler = Bundler::new(Direction::Up, keyring(&[1]), Entropy::new([0; 32]));
    bundler.open_lane(Time(0), TO, shape);
    bundler
}

fn bundles(shape: Shape, parcels: &[Parcel]) -> Vec<Vec<u8>> {
    let (mut bundler, mut sent) = (bundler(shape), Vec::new());
    let mut send = |_, bundle: &[u8]| sent.push(bundle.to_vec());
    for (connection_id, packet) in parcels {
        assert!(bundler.push(TO, ConnectionId::new(*connection_id), packet, &mut send));
    }
    bundler.flush(Duration::from_secs(1).into(), &mut send);
    sent
}

fn open(unbundler: &mut Unbundler, bundle: &[u8]) -> Result<Vec<Parcel>, Unopened> {
    let mut bundle = bundle.to_vec();
    let contents = unbundler.open(Time(0), &mut bundle)?;
    Ok(contents
        .map(|(connection_id, packet)| {
            (connection_id.map_or(0, ConnectionId::get), packet.to_vec())
        })
        .collect())
}

fn numbered(count: usize) -> Vec<Vec<u8>> {
    bundles(Shape::default(), &vec![(1, vec![0; 1_000]); count])
}

proptest! {
    #[test]
    fn every_packet_arrives_and_only_a_lone_one_exceeds_the_size(
        bytes in prop_oneof![512..2_000u16, 512..=65_000u16],
        parcels in vec((0..CONNECTION_ID_LIMIT, vec(any::<u8>(), 0..=MAX_PACKET_BYTES)), 0..60),
    ) {
        let (mut unbundler, mut arrived) = (Unbundler::new(Direction::Up, keyring(&[1])), Vec::new());
        for bundle in bundles(Shape { bytes, wait_us: 0 }, &parcels) {
            let some = open(&mut unbundler, &bundle).unwrap();
            prop_assert!(bundle.len() <= bytes.into() || some.len() == 1);
            arrived.extend(some);
        }
        prop_assert_eq!(arrived, parcels);
    }

    #[test]
    fn bundles_of_small_packets_come_in_pairs_whose_second_is_no_longer(
        parcels in vec((0..CONNECTION_ID_LIMIT, vec(any::<u8>(), 16..70)), 100..200),
    ) {
        let mut unbundler = Unbundler::new(Direction::Up, keyring(&[1]));
        let (all, full) = (bundles(Shape::default(), &parcels), usize::from(Shape::default().bytes));
        prop_assert!(all.iter().rev().skip(1).all(|bundle| bundle.len() > full - 150));
        prop_assert!(all.as_chunks::<2>().0.iter().all(|[first, second]| first.len() >= second.len()));
        let arrived = all.iter().flat_map(|bundle| open(&mut unbundler, bundle).unwrap());
        prop_assert_eq!(Vec::from_iter(arrived), parcels);
    }

    #[test]
    fn a_label_is_short_for_a_low_id_and_a_length_near_the_last(
        parcels in vec((prop_oneof![0..1u32 << 14, 0..1u32 << 17], vec(any::<u8>(), 8..15)), 1..60),
    ) {
        let (mut bytes, mut last_len) = (OVERHEAD_BYTES - 3, 0usize);
        for (id, packet) in &parcels {
            let is_near = std::mem::replace(&mut last_len, packet.len()).abs_diff(packet.len()) <= 1;
            let is_long = packet.len() < 11 || *id >= 1 << 16;
            bytes += packet.len() + if is_long { 5 } else { 3 - usize::from(is_near && *id < 1 << 14) };
        }
        let bundle = bundles(Shape::default(), &parcels).remove(0);
        prop_assert_eq!(bundle.len(), bytes);
        prop_assert_eq!(open(&mut Unbundler::new(Direction::Up, keyring(&[1])), &bundle), Ok(parcels));
    }

    #[test]
    fn in_any_order_each_opens_exactly_once(order in vec(0..100usize, 0..300)) {
        let (all, mut unbundler) = (numbered(100), Unbundler::new(Direction::Up, keyring(&[1])));
        for (nth, index) in order.iter().enumerate() {
            let is_new = !order[..nth].contains(index);
            prop_assert_eq!(open(&mut unbundler, &all[*index]).is_ok(), is_new);
        }
    }

    #[test]
    fn no_bit_can_be_changed_and_a_forgery_spoils_nothing(at in 0..1_039usize, bit in 0..8u8) {
        let (real, mut unbundler) = (&numbered(1)[0], Unbundler::new(Direction::Up, keyring(&[1])));
        let mut forged = real.clone();
        forged[at] ^= 1 << bit;
        prop_assert!(open(&mut unbundler, &forged).is_err());
        prop_assert!(open(&mut unbundler, &real[..at]).is_err());
        prop_assert!(open(&mut unbundler, real).is_ok());
    }

    #[test]
    fn nonsense_about_the_map_is_no_panic(message in vec(prop_oneof![0..7u8, any::<u8>()], 0..200)) {
        _ = (Query::read(&message), Answer::read(&message));
    }
}

#[test]
fn one_too_old_to_tell_is_refused() {
    let (all, mut unbundler) = (numbered(200), Unbundler::new(Direction::Up, keyring(&[1])));
    assert!(open(&mut unbundler, &all[199]).is_ok());
    assert_eq!(open(&mut unbundler, &all[0]), Err(Unopened::Replayed));
}

#[test]
fn a_bundle_opens_with_any_key_of_the_ring_and_only_at_the_other_end() {
    let mut bundle = numbered(1).remove(0);
    assert!(open(&mut Unbundler::new(Direction::Up, keyring(&[2, 1])), &bundle).is_ok());
    assert!(open(&mut Unbundler::new(Direction::Up, keyring(&[2])), &bundle).is_err());
    let mut sender = Unbundler::new(Direction::Down, keyring(&[1]));
    assert!(open(&mut sender, &bundle).is_err());
    bundle[0] = surefoot_wire::Kind::BundleDown as u8;
    assert!(open(&mut sender, &bundle).is_err());
}

#[test]
fn a_packet_costs_four_bytes() {
    let size = |count| bundles(Shape::default(), &vec![(1, vec![0; 100]); count])[0].len();
    assert_eq!((size(1), size(11)), (102 + OVERHEAD_BYTES, size(1) + 10 * 105));
}

#[test]
fn a_lane_sends_at_most_once_in_each_wait_and_sparse_traffic_at_once() {
    let (mut bundler, mut sent_at_us) = (bundler(WAITING), Vec::new());
    for now_us in (0..10_000).step_by(100) {
        let mut send = |_, _: &[u8]| sent_at_us.push(now_us);
        if now_us < 2_500 || now_us == 7_700 {
            bundler.push(TO, ConnectionId::new(1), &[0; 10], &mut send);
        }
        bundler.flush(Duration::from_micros(now_us).into(), &mut send);
    }
    assert_eq!(sent_at_us, [1_000, 2_000, 3_000, 7_700]);
}

#[test]
fn a_packet_is_held_until_its_bundle_is_full_or_due() {
    let (mut bundler, send) = (bundler(WAITING), &mut |_, _: &[u8]| {});
    let packets = [vec![1; 1_000], vec![2; 1_000], vec![3; 30]];
    packets.iter().for_each(|it| _ = bundler.push(TO, ConnectionId::new(1), it, send));
    assert_eq!(packets.each_ref().map(|it| bundler.holds(TO, it)), [false, true, true]);
    bundler.flush(Duration::from_secs(1).into(), send);
    assert_eq!(packets.each_ref().map(|it| bundler.holds(TO, it)), [false; 3]);
}
