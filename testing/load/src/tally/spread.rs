//! A histogram of durations that can be merged and sent as JSON.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Stands for "never" in a spread, because JSON has no infinity.
pub(crate) const FOR_EVER: Duration = Duration::from_secs(1_000);

/// Microseconds, to within 1%. It travels as a list of values and their counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u32, u64)>", into = "Vec<(u32, u64)>")]
pub(crate) struct Spread(Histogram<u64>);

impl Spread {
    #[inline]
    pub fn record(&mut self, span: Duration) {
        self.add(span.min(FOR_EVER).as_micros() as u32, 1);
    }

    #[inline]
    fn add(&mut self, micros: u32, count: u64) {
        self.0.record_n(micros.into(), count).expect("it grows to hold any 32-bit value");
    }

    pub fn merge(&mut self, other: &Spread) {
        self.0.add(&other.0).expect("it grows to hold any 32-bit value");
    }

    /// Rounded up, so never flattering. Zero if nothing was recorded.
    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile).min(FOR_EVER.as_micros() as u64) as f64 / 1e3
    }
}

impl Default for Spread {
    fn default() -> Self {
        Spread(Histogram::new(2).expect("two digits are allowed"))
    }
}

impl From<Vec<(u32, u64)>> for Spread {
    fn from(counts: Vec<(u32, u64)>) -> Self {
        let mut spread = Spread::default();
        counts.into_iter().for_each(|(micros, count)| spread.add(micros, count));
        spread
    }
}

impl From<Spread> for Vec<(u32, u64)> {
    fn from(spread: Spread) -> Self {
        let counts = spread.0.iter_recorded();
        counts.map(|step| (step.value_iterated_to() as u32, step.count_at_value())).collect()
    }
}
