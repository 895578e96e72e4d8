//! Puts many patches into one source, each behind a switch, so that one build serves for them all.
//!
//! A patched function gets both bodies, and runs the buggy one if the environment names its bug.

use std::ops::Range;

use anyhow::{Result, ensure};
use syn::visit::Visit;

/// The environment variable that names the bug which is on.
pub const SWITCH: &str = "PLANTED_BUG";

/// The body that a bug gives to a function.
pub struct Variant {
    bug: String,
    /// Where the sound body is in its file, with its braces.
    replaces: Range<usize>,
    body: String,
}

/// Finds the outermost blocks, so a function within a function is part of that one's body.
struct Bodies(Vec<Range<usize>>);

impl Visit<'_> for Bodies {
    fn visit_block(&mut self, block: &syn::Block) {
        self.0.push(block.brace_token.span.join().byte_range());
    }
}

fn bodies(source: &str) -> Result<Vec<Range<usize>>> {
    let mut bodies = Bodies(Vec::new());
    bodies.visit_file(&syn::parse_file(source)?);
    Ok(bodies.0)
}

/// The bodies in which two versions of a file differ. They may differ in nothing else.
pub fn compare(bug: &str, sound: &str, buggy: &str) -> Result<Vec<Variant>> {
    let pairs = bodies(sound)?.into_iter().zip(bodies(buggy)?);
    let variants = pairs
        .filter(|(old, new)| sound[old.clone()] != buggy[new.clone()])
        .map(|(replaces, new)| Variant { bug: bug.into(), replaces, body: buggy[new].into() });
    let (variants, mut rebuilt) = (Vec::from_iter(variants), sound.to_owned());
    variants.iter().rev().for_each(|it| rebuilt.replace_range(it.replaces.clone(), &it.body));
    ensure!(rebuilt == buggy, "a patch may change only the bodies of functions");
    Ok(variants)
}

/// The source with every variant in it.
pub fn insert(sound: &str, variants: &[Variant]) -> Result<String> {
    let mut source = sound.to_owned();
    for range in bodies(sound)?.into_iter().rev() {
        let branch = |Variant { bug, body, .. }: &Variant| {
            let is_on = format!("|| std::env::var({SWITCH:?}).is_ok_and(|it| it == {bug:?})");
            let lazy = "static IS_ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new";
            format!("if {{ {lazy}({is_on}); *IS_ON }} {body} else ")
        };
        let branches: String =
            variants.iter().filter(|it| it.replaces == range).map(branch).collect();
        if !branches.is_empty() {
            source.replace_range(range.clone(), &format!("{{ {branches}{} }}", &sound[range]));
        }
    }
    Ok(source)
}

#[test]
fn two_bugs_share_a_function_and_a_change_outside_one_is_refused() {
    let sound = "const É: u8 = 0; fn f() -> u8 { 1 } fn g() {}";
    let variants = [("two", "{ 2 }"), ("three", "{ 3 }")]
        .map(|(bug, body)| compare(bug, sound, &sound.replace("{ 1 }", body)).unwrap().remove(0));
    let source = insert(sound, &variants).unwrap();
    let parts = ["\"two\"", "{ 2 } else if", "\"three\"", "{ 3 } else { 1 } } fn g() {}"];
    assert!(parts.map(|it| source.find(it).unwrap()).is_sorted(), "{source}");
    assert_eq!(bodies(&source).unwrap().len(), 2);
    assert!(compare("constant", sound, &sound.replace('0', "9")).is_err());
}
