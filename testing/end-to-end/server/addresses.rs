//! Hosts with several addresses, and players with one family of IP or behind a NAT.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Instant;

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};
use skyreach::{Input, Skyreach};
use surefoot_client::{Client, Event, Refusal, Status, Token, Watcher};
use surefoot_game::{Loaded, SessionId, Time};
use surefoot_player::{Sockets, Ticket, UdpPlayer};
use surefoot_server::api::TokenRequest;
use surefoot_server::config::Listen;
use surefoot_wire::Kind;

use crate::rig::Rig;
use crate::views::Running;
use crate::wait_until;

const IPV4: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const IPV6: IpAddr = IpAddr::V6(Ipv6Addr::LOCALHOST);
/// The kernel would answer [`IPV4`] from that same address, and never from this one.
const SECOND_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 99);
const THIRD_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 98);

/// A player with one address, behind a firewall that lets in only those to whom it has sent.
struct Home {
    socket: UdpSocket,
    asked: BTreeSet<SocketAddr>,
    /// Everyone who has sent to it, whether or not the firewall let that in.
    senders: BTreeSet<SocketAddr>,
    /// How many states and views came from an address to which it had not sent.
    stopped_by_firewall: u32,
    unreachable: Option<SocketAddr>,
    /// Whether its router turns [`SECOND_ADDRESS`] into [`THIRD_ADDRESS`], and back.
    asks_third_address: bool,
    token: Token,
    client: Client<Skyreach>,
    watcher: Watcher,
    started: Instant,
    logins: u32,
    /// How many states and how many views it has had.
    progress: [u32; 2],
}

impl Home {
    fn new(rig: &Rig, session: u64, ip: IpAddr, relayed: bool) -> Home {
        let request = TokenRequest { relayed, ..TokenRequest::new(SessionId(session)) };
        let issued = rig.admin(0).token(&request).unwrap();
        let (token, seed): (Token, _) = (issued.token.parse().unwrap(), [session as u8; 32]);
        let socket = UdpSocket::bind((ip, 0)).unwrap();
        socket.set_nonblocking(true).unwrap();
        // With only one view server to ask, it depends on being referred to the other.
        let view = issued.views.into_iter().filter(|it| it.is_ipv6() == ip.is_ipv6()).min();
        Home {
            socket,
            asked: BTreeSet::new(),
            senders: BTreeSet::new(),
            stopped_by_firewall: 0,
            unreachable: None,
            asks_third_address: false,
            token: token.clone(),
            client: Client::new(Time(0), &Loaded::new(token.world_seed), token, seed),
            watcher: Watcher::new(vec![view.unwrap()], seed),
            started: Instant::now(),
            logins: 0,
            progress: [0; 2],
        }
    }

    fn frame(&mut self) {
        let (now, mut buffer) = (self.started.elapsed().into(), [0; 1_500]);
        while let Ok((size, mut from)) = self.socket.recv_from(&mut buffer) {
            self.senders.insert(from);
            let (packet, is_asked) = (&mut buffer[..size], self.asked.contains(&from));
            if from.ip() == THIRD_ADDRESS && !is_asked {
                let is_play = matches!(Kind::of(packet), Ok(Kind::State) | Err(_));
                self.stopped_by_firewall += u32::from(is_play);
            } else if from.ip() == THIRD_ADDRESS {
                from.set_ip(SECOND_ADDRESS.into());
            }
            if is_asked && Kind::of(packet).is_err() {
                let view = self.watcher.handle_datagram(now, from, packet);
                self.progress[1] += u32::from(matches!(view, Ok(Some(_))));
            } else if is_asked {
                let note = |event: Event| {
                    self.logins += u32::from(matches!(event, Event::Joined));
                    self.progress[0] += u32::from(matches!(event, Event::Confirmed { .. }));
                };
                self.client.handle_datagram(now, from, packet, note).ok();
            }
        }
        while self.client.next_input_at(now).is_some_and(|due| due <= now) {
            self.client.push_input(now, Input::facing(90.0, 0.0));
        }
        let mut out = Vec::new();
        while let Some(mut to) = (self.client.poll_transmit(now, &mut out))
            .or_else(|| self.watcher.poll_transmit(now, &self.client.view_pass()?, &mut out))
        {
            let packet = std::mem::take(&mut out);
            if self.asks_third_address {
                to.set_ip(THIRD_ADDRESS.into());
            }
            if Some(to) != self.unreachable {
                self.asked.insert(to);
                self.socket.send_to(&packet, to).ok();
            }
        }
    }
}

fn all_play_and_see(homes: &mut [Home]) {
    homes.iter_mut().for_each(|home| home.progress = [0; 2]);
    wait_until("all get states and views", || {
        homes.iter_mut().for_each(Home::frame);
        homes.iter().all(|home| home.progress[0] > 30 && home.progress[1] > 5)
    });
}

/// A wildcard takes its port on every address, so the kernel picks one that no other test has.
fn wildcard(any: IpAddr) -> Listen {
    let bind = UdpSocket::bind((any, 0)).unwrap().local_addr().unwrap();
    let advertise_ipv6 = any.is_ipv6().then_some((IPV6, bind.port()).into());
    Listen { bind, advertise: Some((SECOND_ADDRESS, bind.port()).into()), advertise_ipv6 }
}

/// Four servers, a relay and two view servers, all bound to `any`, and the players of them.
fn start_to_play(any: IpAddr, players: &[IpAddr]) -> (Rig, Vec<Running>, Vec<Home>) {
    let (mut rig, relay) = (Rig::new(4), wildcard(any));
    for config in &mut rig.configs {
        (config.workers, config.players, config.relays) =
            (1, wildcard(any), relay.all_advertised());
    }
    rig.start_all();
    let start = |number: u16, words: String| {
        let admin = SocketAddr::new(rig.configs[0].admin.bind.ip(), 27_900 + number);
        let words = format!("{words} --admin={admin} --stop-with-parent");
        Running(rig.command(&Vec::from_iter(words.split(' '))).spawn().unwrap())
    };
    let seed = rig.configs[0].players.advertised();
    let relay = start(0, format!("relay --servers={seed} --players={}", relay.bind));
    let views = [1, 2].map(|number| {
        let at = wildcard(any);
        let ipv6 = at.advertise_ipv6.map_or(String::new(), |it| format!(" --advertise-ipv6={it}"));
        start(number, format!("view --players={} --advertise={}{ipv6}", at.bind, at.advertised()))
    });
    let request = TokenRequest::new(SessionId(0));
    let named = || rig.admin(0).token(&request).unwrap().views.len();
    wait_until("tokens name both view servers", || named() == 2 * players.len());

    let ips = (0..24).zip(players.iter().cycle());
    let mut homes = Vec::from_iter(ips.map(|(id, ip)| Home::new(&rig, id, *ip, id >= 16)));
    all_play_and_see(&mut homes);
    (rig, views.into_iter().chain([relay]).collect(), homes)
}

fn play_through_a_crash(any: IpAddr, players: &[IpAddr]) {
    let (mut rig, _others, mut homes) = start_to_play(any, players);
    // A follower must carry these two, one of each family.
    for home in &mut homes[..2] {
        home.unreachable = home.client.endpoint();
        home.asked.retain(|it| Some(*it) != home.unreachable);
    }
    all_play_and_see(&mut homes);
    homes.iter_mut().for_each(|home| home.unreachable = None);
    rig.kill(rig.owner(SessionId(0)));
    all_play_and_see(&mut homes);
    for home in homes {
        assert_eq!(home.logins, 1);
        // That includes each new leader, which speaks first.
        let is_advertised = |it: &SocketAddr| [SECOND_ADDRESS.into(), IPV6].contains(&it.ip());
        assert!(home.senders.iter().all(is_advertised), "{:?}", home.senders);
    }
}

#[test]
fn servers_relays_and_view_servers_on_a_wildcard_speak_from_the_advertised_address() {
    play_through_a_crash(Ipv4Addr::UNSPECIFIED.into(), &[IPV4]);
}

/// Each forgery is junk, or a Join with the forger's own token. It has its victim's very address.
#[test]
fn forged_packets_to_another_address_of_a_wildcard_draw_no_state_and_no_view_there() {
    let (rig, _others, mut homes) = start_to_play(Ipv4Addr::UNSPECIFIED.into(), &[IPV4]);
    let (mut forger, mut join) = (Home::new(&rig, 99, IPV4, false), Vec::new());
    forger.client.poll_transmit(Time(0), &mut join).unwrap();
    homes.iter_mut().for_each(|home| home.progress = [0; 2]);
    wait_until("all get states and views", || {
        for home in &mut homes {
            home.frame();
            for port in home.asked.iter().map(SocketAddr::port) {
                for forgery in [&[0][..], &join] {
                    home.socket.send_to(forgery, (THIRD_ADDRESS, port)).unwrap();
                }
            }
            assert_eq!(home.stopped_by_firewall, 0);
        }
        homes.iter().all(|home| home.progress[0] > 30 && home.progress[1] > 5)
    });
}

#[test]
fn players_who_turn_to_another_address_of_a_wildcard_are_answered_from_there() {
    let (_rig, _others, mut homes) = start_to_play(Ipv4Addr::UNSPECIFIED.into(), &[IPV4]);
    for home in &mut homes {
        (home.asks_third_address, home.asked) = (true, BTreeSet::new());
    }
    all_play_and_see(&mut homes);
    for home in &mut homes {
        let token = home.token.clone();
        home.socket = UdpSocket::bind((IPV4, 0)).unwrap();
        home.socket.set_nonblocking(true).unwrap();
        let now = home.started.elapsed().into();
        home.client = Client::new(now, &Loaded::new(token.world_seed), token, [99; 32]);
    }
    all_play_and_see(&mut homes);
}

#[test]
fn players_with_only_ipv4_and_only_ipv6_share_a_cluster() {
    if UdpSocket::bind((IPV6, 0)).is_err() {
        return eprintln!("not run: this host has no IPv6");
    }
    play_through_a_crash(Ipv6Addr::UNSPECIFIED.into(), &[IPV4, IPV6]);
}

#[test]
fn a_login_at_a_full_relay_is_refused() {
    let (mut rig, relay) = (Rig::new(2), wildcard(Ipv4Addr::UNSPECIFIED.into()));
    rig.configs[0].relays = relay.all_advertised();
    rig.start_all();
    let admin = SocketAddr::new(rig.configs[0].admin.bind.ip(), 27_900);
    let (seed, at) = (rig.configs[0].players.advertised(), relay.bind);
    let words = format!("relay --servers={seed} --players={at} --admin={admin} --max-players=3");
    let words = Vec::from_iter(words.split(' ').chain(["--stop-with-parent"]));
    let (_relay, mut players) = (Running(rig.command(&words).spawn().unwrap()), Vec::new());
    let outcomes = [Status::Playing; 3].into_iter().chain([Status::Refused(Refusal::Full)]);
    for (session, outcome) in (0..).map(SessionId).zip(outcomes) {
        let request = TokenRequest { relayed: true, ..TokenRequest::new(session) };
        let ticket = Ticket::parse(&rig.admin(0).token(&request).unwrap().token, "").unwrap();
        let (game, began) = (Loaded::<Skyreach>::new(ticket.token.world_seed), Instant::now());
        players.push(UdpPlayer::connect(&game, ticket).unwrap());
        wait_until("it is answered", || {
            players.iter_mut().for_each(|it| it.frame(|_| Input::facing(90.0, 0.0)).unwrap());
            players.last().unwrap().status() == outcome
        });
        assert!(outcome == Status::Playing || began.elapsed().as_secs() < 15);
    }
}

#[test]
fn a_token_names_relays_of_both_families_in_turn_however_they_are_listed() {
    let mut rig = Rig::new(2);
    let relays = [IPV4, IPV6].into_iter().flat_map(|ip| (1..=6).map(move |it| (ip, it).into()));
    rig.configs[0].relays = relays.collect();
    rig.start_all();
    for session in (0..20).map(SessionId) {
        let issued =
            rig.admin(0).token(&TokenRequest { relayed: true, ..TokenRequest::new(session) });
        let token: Token = issued.unwrap().token.parse().unwrap();
        let ips = Vec::from_iter(token.endpoints.iter().map(SocketAddr::ip));
        assert_eq!(ips, [IPV4, IPV6].repeat(4));
    }
}

/// From now on, this thread's system has no such family of sockets.
fn remove_family(family: i32) {
    let is_family =
        SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, family as u64);
    let calls = [(libc::SYS_socket, vec![SeccompRule::new(vec![is_family.unwrap()]).unwrap()])];
    let (allow, refuse) = (SeccompAction::Allow, SeccompAction::Errno(libc::EAFNOSUPPORT as u32));
    let arch = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(calls.into(), allow, refuse, arch).unwrap();
    seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
}

#[test]
fn a_system_without_ipv6_loses_only_what_is_sent_there() {
    let relay = UdpSocket::bind((IPV4, 0)).unwrap();
    let endpoints = [(IPV6, 9).into(), relay.local_addr().unwrap()];
    let send_to_both = move || {
        let mut endpoints = endpoints.into_iter();
        Sockets::default().send(|out| endpoints.next().inspect(|_| out.push(7)))
    };
    let on_its_own_thread = std::thread::spawn(move || {
        remove_family(libc::AF_INET6);
        send_to_both().unwrap();
        remove_family(libc::AF_INET);
        send_to_both().expect_err("with neither family, the game must be told");
    });
    on_its_own_thread.join().unwrap();
    assert_eq!(relay.recv(&mut [0; 2]).unwrap(), 1);
}

#[test]
fn every_token_names_every_zone_however_the_servers_are_numbered() {
    let mut rig = Rig::new(6);
    for (config, zone) in rig.configs.iter_mut().zip("aaaabc".chars()) {
        (config.zone, config.workers) = (zone.into(), 1);
    }
    rig.start_all();
    let admin = rig.admin(0);
    let servers_of_a_token = || {
        let endpoints = crate::player::token(&admin, SessionId(9)).endpoints;
        let server_at = |ip| rig.configs.iter().position(|it| it.players.bind.ip() == ip).unwrap();
        Vec::from_iter(endpoints.iter().map(|it| server_at(it.ip())))
    };
    let mut firsts = BTreeSet::new();
    crate::wait_until("each server has come first", || {
        firsts.insert(servers_of_a_token()[0]);
        firsts.len() == 6
    });
    for servers in (0..60).map(|_| servers_of_a_token()) {
        assert!(servers.len() == 4 && servers.contains(&4) && servers.contains(&5), "{servers:?}");
    }
}
