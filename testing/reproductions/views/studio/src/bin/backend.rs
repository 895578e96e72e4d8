//! Makes one call of one `AdminClient` for each line that it reads, and prints what the call returned.
use std::io::BufRead;

use surefoot::Region;
use surefoot::server::AdminClient;
use surefoot::server::api::FactRequest;

fn main() {
    let cluster = AdminClient::from_env().unwrap();
    for line in std::io::stdin().lock().lines().map(Result::unwrap) {
        let put = |name: &str, request| match cluster.change_facts([(name.into(), Some(request))]) {
            Ok(facts) => println!("ok {}", facts[0].revision),
            Err(why) => println!("error {why}"),
        };
        match Vec::from_iter(line.split(' '))[..] {
            ["put", name, hex, revision] => {
                let if_revision = revision.parse().ok();
                let at = [name.bytes().fold(0, |all, it| (all * 31 + i64::from(it)) % 9973) * 100_000, 0, 0];
                put(name, FactRequest { min_mm: at, max_mm: at, hex: Some(hex.into()), if_revision, ..Default::default() })
            }
            ["wind", name, x, bits] => {
                let wind = glider::Wind { push: f64::from_bits(bits.parse().unwrap()) };
                put(name, FactRequest::new(Region::around([x.parse().unwrap(), 0, 0], 10), &wind))
            }
            ["feed", frames] => {
                let feed = cluster.feed(&Default::default()).unwrap();
                println!("ok {}", feed.take(frames.parse().unwrap()).count())
            }
            _ => println!("error what?"),
        }
    }
}
