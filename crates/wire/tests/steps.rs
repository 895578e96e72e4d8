//! Step codes and digests give the very state, whatever the game guesses.

#[path = "steps/by_the_page.rs"]
mod by_the_page;

use proptest::collection::vec;
use proptest::prelude::*;
use skyreach::{Input, Skyreach, State};
use surefoot_game::bytemuck::{bytes_of, bytes_of_mut};
use surefoot_game::fixed::Rng;
use surefoot_game::{Blocks, Coder, Field, Game, Loaded, Movement, Playtest, SessionId};
use surefoot_wire::digest::StateDigest;
use surefoot_wire::steps;

const LEN: usize = 203;

/// Its guesses are nonsense. It follows values to fields anywhere, also outside the state.
struct Wild<const EXTRAPOLATES: bool>;

impl<const EXTRAPOLATES: bool> Game for Wild<EXTRAPOLATES> {
    const NAME: &'static str = "wild";
    const VERSION: u32 = 1;
    type State = u8;
    type Input = u8;
    type Command = u8;

    fn new(_: u64) -> Self {
        Wild
    }

    fn spawn(&self, _: SessionId) -> u8 {
        0
    }

    fn step(&self, _: &mut u8, _: &u8) {}

    fn extrapolate(coder: &mut impl Coder) {
        let mut last = 0;
        for bits in (0..40).filter(|_| EXTRAPOLATES) {
            let at = (last as u8).wrapping_add(bits as u8).into();
            let guess = coder.get(Field::at::<u16>(at / 2)) ^ last << (bits + 20);
            last = coder.update(Field::at::<u32>(at), guess, bits);
            last ^= coder.keep(Field::at::<u8>(LEN - 1 - at % LEN), bits % 3);
        }
        coder.get(Field::at::<u8>(usize::MAX));
        for (at, from) in [(last as u8, 0), (7, 1)].into_iter().filter(|_| EXTRAPOLATES) {
            coder.echo(Field::at::<u16>(at.into()), Field::at::<u8>(from), 5);
        }
    }

    fn filler(&self, _: &u8) -> u8 {
        0
    }

    fn command(&self, _: &mut u8, _: &u8) {}

    fn position(&self, _: &u8) -> [i64; 3] {
        [0; 3]
    }
}

fn assert_rebuilt<G: Game>(first: Vec<u8>, writes: &[Vec<(usize, u8)>], junk: u8) {
    let (mut states, mut codes, mut code) = (vec![first], Vec::new(), Vec::new());
    let mut digest = StateDigest::of(&states[0]);
    let input = |nth: usize| (junk >> nth & 1 == 1).then(|| Rng::new(nth as u64).any::<G::Input>());
    for (nth, writes) in writes.iter().enumerate() {
        let (mut next, mut blocks) = (states[nth].clone(), Blocks::default());
        for &(at, value) in writes {
            (next[at], blocks) = (value, blocks | Blocks::holding(at..at + 1));
        }
        // A server has only the blocks that the step might change. The rest is another player's.
        let byte = |at| if blocks.holds(at) { states[nth][at] } else { junk };
        let mut before = Vec::from_iter((0..LEN).map(byte));
        digest.update(blocks, &before, &next);
        assert_eq!(digest, StateDigest::of(&next));
        assert_eq!(digest.0, by_the_page::digest(&next));
        steps::encode::<G>(blocks, (&mut before, &next), input(nth).as_ref(), &mut code);
        codes.extend(&code);
        states.push(next);
    }
    let last = &states[writes.len()];
    let sent = |nth| input(nth).map_or(Vec::new(), |it| bytes_of(&it).to_vec());
    let sent = Vec::from_iter((0..writes.len()).map(sent));
    for (skipped, base) in states.iter().enumerate() {
        let mut state = base.clone();
        let mut inputs = (skipped..).map(input);
        let changed =
            steps::apply::<G>((&codes, skipped as u64), &mut state, || inputs.next()?).unwrap();
        assert_eq!(&state, last);
        let mut read = base.clone();
        by_the_page::undo_steps::<G>((&codes, &sent), skipped as u64, &mut read).unwrap();
        assert_eq!(&read, last);
        assert!((0..LEN).all(|at| base[at] == last[at] || changed.holds(at)));
        assert_eq!(StateDigest::of(base) == digest, base == last);
    }
}

proptest! {
    #[test]
    fn bad_guesses_cost_only_bytes(
        first in vec(any::<u8>(), LEN),
        writes in vec(vec((0..LEN, any::<u8>()), 0..6), 1..5),
        junk: u8,
    ) {
        assert_rebuilt::<Wild<true>>(first.clone(), &writes, junk);
        assert_rebuilt::<Wild<false>>(first.clone(), &writes, junk);
        assert_rebuilt::<Skyreach>(first, &writes, junk);
    }

    #[test]
    fn no_code_causes_a_panic(codes in vec(any::<u8>(), 0..200), skipped in 0..3u64) {
        _ = steps::apply::<Wild<true>>((&codes, skipped), &mut [0; LEN], || Some(9));
        _ = steps::apply::<Skyreach>((&codes, skipped), &mut [0xff; size_of::<State>()], || None);
    }
}

#[test]
fn each_extrapolation_has_its_own_fingerprint() {
    let wild = Loaded::<Wild<true>>::new(0).extrapolation();
    assert_eq!(Loaded::<Wild<false>>::new(0).extrapolation(), 0);
    assert!(![0, Loaded::<Skyreach>::new(0).extrapolation()].contains(&wild));
}

#[test]
fn a_step_of_skyreach_takes_under_six_bytes_and_needs_its_input() {
    const STEPS: usize = 5_000;
    const PLAYERS: u64 = 20;
    let (game, mut code, mut bytes) = (Skyreach::new(3), Vec::new(), 0);
    for player in 0..PLAYERS {
        let (mut bot, mut state) =
            (game.bot(player, Movement::Active), game.spawn(SessionId(player)));
        let mut client = state;
        for _ in 0..STEPS {
            let (input, mut before): (Input, _) = (game.play(&mut bot, &state), state);
            game.step(&mut state, &input);
            let blocks = Skyreach::footprint(&before);
            steps::encode::<Skyreach>(
                blocks,
                (bytes_of_mut(&mut before), bytes_of(&state)),
                Some(&input),
                &mut code,
            );
            assert!(
                steps::apply::<Skyreach>((&code, 0), bytes_of_mut(&mut { client }), || None)
                    .is_err()
            );
            let (mut read, sent) = (client, [bytes_of(&input).to_vec()]);
            by_the_page::undo_steps::<Skyreach>((&code, &sent), 0, bytes_of_mut(&mut read))
                .unwrap();
            assert_eq!(read, state);
            steps::apply::<Skyreach>((&code, 0), bytes_of_mut(&mut client), || Some(input))
                .unwrap();
            assert_eq!(client, state);
            bytes += code.len();
        }
    }
    let mean = bytes as f64 / STEPS as f64 / PLAYERS as f64;
    assert!(mean < 6.0, "{mean}");
}
