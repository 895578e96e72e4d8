//! From TOML to a [`Scenario`], or to an error that names the key and the line.

use std::str::FromStr;
use std::time::Duration;

use surefoot_game::fixed::Rng;
use toml::de::{DeTable, DeValue};
use toml::{Table, Value};

use super::{Action, CLEAN, Fault, Ids, Population, Resource, Scenario, Span, Target};

/// What is wrong with a scenario.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}, key `{key}`: {problem}")]
pub struct ScenarioError {
    /// From 1.
    pub line: usize,
    /// The key or table on that line.
    pub key: String,
    /// What is wrong with it.
    pub problem: String,
}

struct Source<'a>(&'a str);

impl FromStr for Scenario {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Result<Scenario, ScenarioError> {
        let source = Source(text);
        let mut scenario: Scenario = toml::from_str(text).map_err(|e| source.toml_error(&e))?;
        scenario.populations = with_defaults(text).map_err(|e| source.toml_error(&e))?;
        let mut rng = Rng::new(scenario.seed);
        for (fault, number) in scenario.faults.iter_mut().zip(1..) {
            if fault.id.is_empty() {
                fault.id = format!("fault-{number}");
            }
            for span in std::iter::once(&mut fault.at_s)
                .chain(&mut fault.for_s)
                .chain(&mut fault.queue_ms)
                .chain(&mut fault.down_s)
                .chain(&mut fault.up_s)
            {
                *span = Span::exactly(span.draw(&mut rng));
            }
        }
        if scenario.measure_from_s >= scenario.duration_s {
            let key = if scenario.duration_s == 0.0 { "duration_s" } else { "measure_from_s" };
            return Err(source.error(key, 0, key, "nothing would be measured".into()));
        }
        if scenario.views.network.as_ref().is_some_and(|it| !scenario.networks.contains_key(it)) {
            let problem = "there is no [network.NAME] table of this name";
            return Err(source.error("views", 0, "network", problem.into()));
        }
        check_populations(&scenario, &source)?;
        check_references(&scenario, &source)?;
        check_fault_keys(&scenario, &source)?;
        check_hiccups(&scenario, &source)?;
        scenario.faults.sort_by_key(Fault::at);
        Ok(scenario)
    }
}

/// Reads the populations again, each laid over `[defaults]`.
fn with_defaults(text: &str) -> Result<Vec<Population>, toml::de::Error> {
    let mut file: Table = text.parse()?;
    let defaults = file.get("defaults").and_then(Value::as_table).cloned().unwrap_or_default();
    let tables = match file.remove("population") {
        Some(Value::Array(tables)) if !tables.is_empty() => tables,
        Some(table @ Value::Table(_)) => vec![table],
        _ => vec![Value::Table(Table::new())],
    };
    let several = tables.len() > 1;
    let lay_over = |(table, number): (Value, u32)| {
        let mut merged = defaults.clone();
        if several {
            merged.insert("name".into(), format!("population-{number}").into());
        }
        merged.extend(table.try_into::<Table>()?);
        merged.try_into()
    };
    tables.into_iter().zip(1..).map(lay_over).collect()
}

fn check_populations(scenario: &Scenario, source: &Source) -> Result<(), ScenarioError> {
    for (index, it) in scenario.populations.iter().enumerate() {
        let is_zero = |span: Option<Span>| span.is_some_and(|span| span.high == 0.0);
        let named_twice = scenario.populations[..index].iter().any(|other| other.name == it.name);
        let no_network = it.network != CLEAN && !scenario.networks.contains_key(&it.network);
        let rules = [
            (named_twice, "name", "another population has this name"),
            (no_network, "network", "there is no [network.NAME] table of this name"),
            (it.share > 100.0, "share", "must be at most 100"),
            (it.ids == Ids::Strided && it.id_stride == 0, "id_stride", "must be at least 1"),
            (it.id_clusters == 0, "id_clusters", "must be at least 1"),
            (it.owner_count == 0, "owner_count", "must be at least 1"),
            (is_zero(it.stay_s), "stay_s", "must be above 0"),
            (is_zero(Some(it.every_s)), "every_s", "must be above 0"),
            (it.rejoin_s.is_some() && it.leave_s.is_none(), "rejoin_s", "needs `leave_s`"),
            (it.join_s.low >= scenario.duration_s, "join_s", "the run is over by then"),
        ];
        if let Some((_, key, problem)) = rules.into_iter().find(|(broken, ..)| *broken) {
            return Err(source.error("population", index, key, problem.into()));
        }
    }
    Ok(())
}

fn check_references(scenario: &Scenario, source: &Source) -> Result<(), ScenarioError> {
    for (index, event) in scenario.events.iter().enumerate() {
        if let Some(name) = &event.population
            && scenario.populations.iter().all(|population| population.name != *name)
        {
            let problem = format!("no population is called `{name}`");
            return Err(source.error("event", index, "population", problem));
        }
    }
    for (index, fault) in scenario.faults.iter().enumerate() {
        if scenario.faults[..index].iter().any(|other| other.id == fault.id) {
            return Err(source.error("fault", index, "id", "another fault has this ID".into()));
        }
        if fault.at_s.low >= scenario.duration_s {
            return Err(source.error("fault", index, "at_s", "the run is over by then".into()));
        }
        let mut earlier = (scenario.faults.iter().enumerate())
            .filter(|(place, other)| (other.at(), *place) < (fault.at(), index));
        if let Some(id) = fault.target.earlier_fault()
            && earlier.all(|(_, other)| other.id != id)
        {
            let problem = format!("no earlier fault has the ID `{id}`");
            return Err(source.error("fault", index, "target", problem));
        }
    }
    let for_store = [Action::Kill, Action::Pause, Action::Partition, Action::Restart];
    for (index, fault) in scenario.faults.iter().enumerate() {
        if fault.action == Action::Promote && fault.target != Target::default() {
            return Err(source.error("fault", index, "target", "`promote` takes none".into()));
        }
        if scenario.hits_store(fault) && !for_store.contains(&fault.action) {
            let problem = "the store can be hit by kill, pause, partition and restart";
            return Err(source.error("fault", index, "action", problem.into()));
        }
        let for_zone = [Action::Kill, Action::Pause, Action::Partition];
        if fault.target == Target::Zone && !for_zone.contains(&fault.action) {
            let problem = "a zone can be hit by kill, pause and partition";
            return Err(source.error("fault", index, "action", problem.into()));
        }
    }
    Ok(())
}

fn check_fault_keys(scenario: &Scenario, source: &Source) -> Result<(), ScenarioError> {
    for (index, it) in scenario.faults.iter().enumerate() {
        let is_throttle = it.action == Action::Throttle;
        let end = it.at() + it.lasts().unwrap_or_default();
        let recovered = it.throttle().map(|throttle| end + throttle.recovery());
        let overlaps = scenario.faults[..index].iter().any(|other| {
            let other_end = other.at() + other.lasts().unwrap_or_default();
            is_throttle && other.resource == it.resource && other.at() < end && it.at() < other_end
        });
        let only = "a `throttle` needs it, and no other action takes it";
        let (is_partition, partitions_only) =
            (it.action == Action::Partition, "only a `partition` takes it");
        let kills_one_server = it.action == Action::Kill
            && !scenario.hits_store(it)
            && !matches!(
                it.target,
                super::Target::All
                    | super::Target::Relay
                    | super::Target::View
                    | super::Target::Zone
            );
        let rules = [
            (
                it.with.is_some() && !kills_one_server,
                "with",
                "only a `kill` of one server takes it",
            ),
            (!is_partition && it.loss.is_some(), "loss", partitions_only),
            (
                it.loss.is_some_and(|it| !(0.0..=0.999).contains(&it)),
                "loss",
                "must be from 0 to 0.999",
            ),
            (!is_partition && it.down_s.is_some(), "down_s", partitions_only),
            (it.down_s.is_some() && it.up_s.is_none(), "down_s", "needs `up_s`"),
            (it.up_s.is_some() && it.down_s.is_none(), "up_s", "needs `down_s`"),
            (is_throttle != it.resource.is_some(), "resource", only),
            (
                (is_throttle || it.action == Action::Slow) != it.share.is_some(),
                "share",
                "a `throttle` and `slow` need it, and no other action takes it",
            ),
            (it.share.is_some_and(|it| !it.is_normal() || it < 0.0), "share", "must be above 0"),
            (!is_throttle && it.queue_ms.is_some(), "queue_ms", "only a `throttle` takes it"),
            (is_throttle && it.at().is_zero(), "at_s", "nothing has been used by then"),
            (is_throttle && it.for_s.is_none(), "for_s", "a `throttle` must end"),
            (recovered >= Some(scenario.duration()), "for_s", "the run is over before it recovers"),
            (overlaps, "at_s", "another `throttle` limits this resource at the same time"),
        ];
        if let Some((_, key, problem)) = rules.into_iter().find(|(broken, ..)| *broken) {
            return Err(source.error("fault", index, key, problem.into()));
        }
    }
    Ok(())
}

fn check_hiccups(scenario: &Scenario, source: &Source) -> Result<(), ScenarioError> {
    let end = |it: &Fault| it.lasts().map_or(Duration::MAX, |lasts| it.at() + lasts);
    for (index, it) in scenario.faults.iter().enumerate() {
        let [is_stalls, is_jitter] = [Action::Stalls, Action::Jitter].map(|kind| it.action == kind);
        let lasts_ms = it.stall_ms.or(it.delay_ms).map_or(0.0, |span| span.high);
        let meets_throttle = scenario.faults.iter().any(|other| {
            let is_of_a_link = other.resource.is_some_and(|it| it != Resource::Cpu);
            is_of_a_link && other.at() < end(it) && it.at() < end(other)
        });
        let misses_servers = matches!(it.target, Target::Relay | Target::View);
        let rules = [
            (
                is_stalls != it.stall_ms.is_some(),
                "stall_ms",
                "`stalls` needs it, and no other action takes it",
            ),
            (
                is_jitter != it.delay_ms.is_some(),
                "delay_ms",
                "`jitter` needs it, and no other action takes it",
            ),
            (
                (is_stalls || is_jitter) != it.every_s.is_some(),
                "every_s",
                "`stalls` and `jitter` need it, and no other action takes it",
            ),
            (
                it.every_s.is_some_and(|every| 1e3 * every.low <= lasts_ms),
                "every_s",
                "must be longer than the longest stall or delay",
            ),
            (it.action == Action::Slow && it.share >= Some(1.0), "share", "must be below 1"),
            (is_jitter && meets_throttle, "at_s", "a `throttle` limits a link at the same time"),
            (it.action.degrades() && misses_servers, "target", "this action hits only servers"),
        ];
        if let Some((_, key, problem)) = rules.into_iter().find(|(broken, ..)| *broken) {
            return Err(source.error("fault", index, key, problem.into()));
        }
    }
    Ok(())
}

impl Source<'_> {
    fn line_at(&self, offset: usize) -> usize {
        self.0.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1
    }

    fn toml_error(&self, error: &toml::de::Error) -> ScenarioError {
        let line = self.line_at(error.span().map_or(0, |span| span.start));
        let text = self.0.lines().nth(line - 1).unwrap_or_default();
        let key = text.split(['=', '#']).next().unwrap_or_default();
        let key = key.trim().trim_matches(['[', ']']).into();
        ScenarioError { line, key, problem: error.message().trim().into() }
    }

    /// Blames `key` in the `index`th `table`, or in `[defaults]` if that is where it came from.
    fn error(&self, table: &str, index: usize, key: &str, problem: String) -> ScenarioError {
        let file = DeTable::parse(self.0).map(toml::Spanned::into_inner).unwrap_or_default();
        let own = file.get(table).map(|value| match value.get_ref() {
            DeValue::Array(tables) => tables.get(index).unwrap_or(value),
            _ => value,
        });
        let defaults = file.get("defaults").filter(|_| table == "population");
        let value = own.into_iter().chain(defaults).find_map(|table| table.get_ref().get(key));
        let line = self.line_at(value.or(own).map_or(0, |value| value.span().start));
        ScenarioError { line, key: key.into(), problem }
    }
}
