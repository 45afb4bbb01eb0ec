//! Makes a stream of what a checkpoint in any format has stored.

use guildhall_protocol::Time;
use guildhall_store::StoreError;

use crate::TenureState;
use crate::history::{Archive, Retries, SavedStream, Stream};

pub fn damaged(error: impl ToString) -> StoreError {
    StoreError::Damaged(error.to_string())
}

/// A saved stream, with the retries that are live at `time`. In the present format and with its
/// stored `retries` it needs no full block, so damage to history never costs the state.
pub fn restore(
    archive: &Archive,
    tenure: &TenureState,
    (saved, format): (SavedStream, u32),
    (retries, time): (Option<Retries>, Time),
) -> Result<Stream, StoreError> {
    let (space, retries_from) = (tenure.space(saved.head.stream), saved.retries_from);
    let mut stream = Stream::restore((archive, space), tenure.id.group, saved).map_err(damaged)?;
    if format < 5 {
        stream.recall_indexes(archive);
    }
    if format < 4 {
        stream.recall_makers(archive).map_err(damaged)?;
    }
    // A checkpoint has only the live ones. If a copy's others cannot be read, it does without them.
    if tenure.is_copy() && stream.recall_retries(archive, (stream.size(), true), Time::MIN).is_ok()
    {
        return Ok(stream);
    }
    match retries {
        Some(retries) => stream.retries = retries,
        None => {
            stream.recall_retries(archive, (retries_from, format < 3), time).map_err(damaged)?
        }
    }
    Ok(stream)
}
