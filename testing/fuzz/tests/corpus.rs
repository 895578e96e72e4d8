//! Runs each target over the inputs that its fuzzer found worth keeping, and over random ones.

use std::path::Path;

use surefoot_game::fixed::Rng;

#[test]
fn no_target_panics() {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/corpus");
    for (name, target) in surefoot_fuzz::TARGETS {
        for file in corpus.join(name).read_dir().unwrap() {
            let path = file.unwrap().path();
            println!("{}", path.display());
            target(&std::fs::read(path).unwrap());
        }
        for seed in 0..300 {
            println!("{name}, seed {seed}");
            target(&Rng::new(seed).any::<[u8; 600]>()[..2 * seed as usize]);
        }
    }
}
