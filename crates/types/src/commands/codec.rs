//! A log of commands as bytes, for peers, disks and the store.

use std::collections::BTreeMap;

use surefoot_game::{Era, Tick};
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};

use super::{CommandLog, Crossing, Hold, Lineage, Receipt};

/// Says that a written log has a lineage and earlier receipts. Older builds wrote a count of
/// pending commands in this place, which was always lower.
const HAS_LINEAGE: u64 = (1 << 14) - 1;
/// Says that it also has `resent` and the fields after that.
const HAS_FINGERPRINTS: u64 = HAS_LINEAGE - 1;
/// Says that it also has `crossings` and `erased`. Most logs have neither.
const HAS_CROSSINGS: u64 = HAS_FINGERPRINTS - 1;
/// Says that it also has a hold. Only long deadlines make one.
const HAS_HOLD: u64 = HAS_CROSSINGS - 1;

impl CommandLog {
    /// Appends `log` in its stored form.
    pub fn write(out: &mut Vec<u8>, log: &CommandLog) {
        for receipts in [&*log.applied, &log.lost] {
            out.put_varint(receipts.len() as u64);
            for (key, Receipt { tick, number }) in receipts {
                out.put(&key.to_le_bytes());
                out.put_varint(tick.0);
                out.put_varint(*number);
            }
        }
        out.put_varint(log.pending.len() as u64);
        for (key, bytes) in &log.pending {
            out.put(&key.to_le_bytes());
            out.put(bytes);
        }
        let format = match log.hold {
            Some(_) => HAS_HOLD,
            None if log.crossings.is_empty() && log.erased.is_empty() => HAS_FINGERPRINTS,
            None => HAS_CROSSINGS,
        };
        out.put_varint(format);
        out.put_varint(log.forgotten.len() as u64);
        for Receipt { tick, number } in &log.forgotten {
            out.put_varint(tick.0);
            out.put_varint(*number);
        }
        // Most of these keys were written above, so their places are enough. 0 means no place.
        let has_keys = log.carried.len() + log.earlier.len() + log.erased.len() > 0;
        let listed = log.listed_keys().take_while(|_| has_keys);
        let places: BTreeMap<u128, u64> = listed.zip(1..).collect();
        let put_key = |out: &mut Vec<u8>, key: &u128| {
            out.put_varint(places.get(key).copied().unwrap_or(0));
            if !places.contains_key(key) {
                out.put(&key.to_le_bytes());
            }
        };
        out.put_list(&log.carried, put_key);
        out.put_varint(log.lineage.0);
        out.put_list(&log.earlier, |out, (key, (Receipt { tick, number }, lineage))| {
            put_key(out, key);
            out.put_varint(tick.0);
            out.put_varint(*number);
            out.put_varint(lineage.0);
        });
        out.put_list(&log.resent, put_key);
        out.put_list(&log.salvaged, put_key);
        out.put_list(&log.fingerprints, |out, it| out.put_u64(*it));
        out.put_list(&Vec::from_iter(&log.shared), |out, (era, count)| {
            out.put_varint(era.0);
            out.put_varint(**count);
        });
        out.put_list(&Vec::from_iter(&log.disputed), |out, era| out.put_varint(era.0));
        out.put_option(log.overflowed.as_ref(), |out, era| out.put_varint(era.0));
        if format <= HAS_CROSSINGS {
            out.put_list(&log.crossings, |out, Crossing { first, count }| {
                out.put_varint(first.tick.0);
                out.put_varint(first.number);
                out.put_varint(*count);
            });
            out.put_list(&log.erased, |out, (key, Receipt { tick, number })| {
                put_key(out, key);
                out.put_varint(tick.0);
                out.put_varint(*number);
            });
            out.put_varint(log.last_unlisted_erased);
        }
        if let Some(Hold { number, ticks }) = log.hold {
            out.put_varint(number);
            out.put_varint(ticks);
        }
    }

    /// Reads what [`CommandLog::write`] wrote.
    pub fn read(reader: &mut Reader) -> Result<CommandLog, Rejected> {
        let receipt =
            |it: &mut Reader| Ok(Receipt { tick: Tick(it.varint()?), number: it.varint()? });
        let mut log = CommandLog {
            applied: read_keyed(reader, receipt)?.into(),
            lost: read_keyed(reader, receipt)?,
            pending: read_keyed(reader, |it| it.array())?,
            ..CommandLog::default()
        };
        let format = reader.varint::<u64>()?;
        log.forgotten = reader.list(receipt)?;
        let listed: Vec<u128> = log.listed_keys().collect();
        let key = |it: &mut Reader| match it.varint::<usize>()?.checked_sub(1) {
            Some(at) => listed.get(at).copied().ok_or(Rejected::Malformed),
            None => it.array().map(u128::from_le_bytes),
        };
        log.carried = reader.list(key)?;
        if (HAS_HOLD..=HAS_LINEAGE).contains(&format) {
            log.lineage = Lineage(reader.varint()?);
            log.earlier =
                reader.list(|it| Ok((key(it)?, (receipt(it)?, Lineage(it.varint()?)))))?;
        }
        if (HAS_HOLD..=HAS_FINGERPRINTS).contains(&format) {
            let era = |it: &mut Reader| it.varint().map(Era);
            (log.resent, log.salvaged) = (reader.list(key)?, reader.list(key)?);
            log.fingerprints = reader.list(|it| it.u64())?;
            log.shared.extend(reader.list(|it| Ok((era(it)?, it.varint::<u64>()?)))?);
            log.disputed.extend(reader.list(era)?);
            log.overflowed = reader.option(era)?;
        }
        if (HAS_HOLD..=HAS_CROSSINGS).contains(&format) {
            log.crossings =
                reader.list(|it| Ok(Crossing { first: receipt(it)?, count: it.varint()? }))?;
            log.erased = reader.list(|it| Ok((key(it)?, receipt(it)?)))?;
            log.last_unlisted_erased = reader.varint()?;
        }
        if format == HAS_HOLD {
            log.hold = Some(Hold { number: reader.varint()?, ticks: reader.varint()? });
        }
        Ok(log)
    }
}

fn read_keyed<T>(
    reader: &mut Reader,
    value: impl Fn(&mut Reader) -> Result<T, Rejected>,
) -> Result<Vec<(u128, T)>, Rejected> {
    let count = reader.varint::<u64>()?;
    (0..count).map(|_| Ok((u128::from_le_bytes(reader.array()?), value(reader)?))).collect()
}
