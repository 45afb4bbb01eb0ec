//! Whether two servers' times let a group pass from one to the other.

use guildhall_machine::Group;
use guildhall_machine::history::{Archive, Reach, ReadError, Reader, stored_slot};
use guildhall_protocol::{ClockFault, Content, Entry, Positions, Setting, Slot, Time};
use guildhall_replica::peer::FOREIGN_LEAD_S_MAX;
use guildhall_replica::upkeep::{first_message, last_before};

/// How far a target's time may be ahead of the group's. Retention makes up for it, but invites and
/// the deadlines of entries come so much sooner.
const TARGET_LEAD_S_MAX: u32 = 60;
/// A release follows its promise within this. It is less than any leap that misdates commits, so
/// the target knows of all that have.
const RELEASE_WAIT_S: u32 = 300;
/// The seals stay this far short of the target's limit, since its replicas' times differ a little.
const MARGIN_S: u32 = 60;

/// Twice as long as a server takes to purge what has expired.
const OVERDUE_S: u32 = 130;

/// What follows from a target's promise.
pub struct Terms {
    /// The latest time that the seals may bear.
    pub release_by: Time,
    /// How far the target's time is ahead of the group's.
    pub target_lead_s: u32,
}

/// `now` is the group's time when the target has just said that it takes commits up to `time_limit`.
/// With no word from it, the release waits until it is ready.
pub fn terms(now: Time, time_limit: Option<Time>) -> Result<Terms, ClockFault> {
    let time_limit = time_limit.unwrap_or(now.saturating_add(FOREIGN_LEAD_S_MAX));
    let target_time = time_limit.saturating_sub(FOREIGN_LEAD_S_MAX);
    let target_lead_s = target_time.saturating_sub(now);
    if target_lead_s > TARGET_LEAD_S_MAX {
        return Err(ClockFault::TargetAhead(target_lead_s));
    }
    if now.saturating_add(2 * MARGIN_S) > time_limit {
        return Err(ClockFault::TargetBehind(now.saturating_sub(target_time)));
    }
    let release_by = now.saturating_add(RELEASE_WAIT_S).min(time_limit - MARGIN_S);
    Ok(Terms { release_by, target_lead_s })
}

/// Whether the source of a copy, whose seals are of the time `sealed`, still keeps a message that by
/// its date is long overdue. Its clocks have then leapt, and any of its dates may be too early. Blocks.
pub fn shows_leap(copy: &Group, archive: &Archive, sealed: Time) -> Result<bool, ReadError> {
    let due = sealed.saturating_sub(OVERDUE_S);
    for stream in copy.streams.values() {
        let Some(retention_s) = stream.state().settings.retention_s else { continue };
        let reader = Reader::new(stream, archive, Reach::Bulk);
        let oldest = first_message(&reader, stream.expired()..stream.size())?;
        let age_s = oldest.time.map_or(0, |date| due.saturating_sub(date));
        if age_s > retention_s {
            // A retention that was set later has had no time to act.
            let (last, _) = last_before(&reader, oldest.position..stream.size(), due)?;
            if !sets_retention(&reader, last + 1..stream.size())? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn sets_retention(reader: &Reader<'_>, positions: Positions) -> Result<bool, ReadError> {
    let sets = |entry: &Entry| matches!(entry.content, Content::Set(Setting::RetentionS(_)));
    for piece in reader.pieces(positions) {
        let piece = piece?;
        let mut others = piece.encoded().filter(|slot| Slot::plain_time(slot).is_none());
        if others.any(|slot| stored_slot(slot).entry().is_some_and(sets)) {
            return Ok(true);
        }
    }
    Ok(false)
}
