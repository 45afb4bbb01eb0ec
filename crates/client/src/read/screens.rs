//! When a first screen is whole.

use guildhall_protocol::verify::{Commit, VerifiedStream};
use guildhall_protocol::{Class, Content, Window};

use crate::{Error, Group};

/// How many messages a screen goes back for some that can be read.
const SEARCHED_MESSAGES_MAX: usize = 800;

fn is_message(commit: &Commit) -> bool {
    commit.header().class == Class::Message
}

fn is_readable(commit: &Commit) -> bool {
    is_message(commit) && commit.entry().is_some()
}

/// How many more to ask for before `page`. A screen of messages reads on while most are withheld,
/// as after a cleared raid. A few retractions must not cost each join a round trip.
fn lacking(screen: Window, page: &[Commit]) -> u32 {
    let count = |class| page.iter().filter(|commit| commit.header().class == class).count();
    let uncounted = if screen.skips_purges() { count(Class::Purge) } else { 0 };
    let messages = count(Class::Message);
    let left = screen.left_after(page.len() - uncounted, messages);
    let (wanted, readable) =
        (screen.count() as usize, page.iter().filter(|it| is_readable(it)).count());
    if !screen.skips() || messages < wanted || 2 * readable >= wanted {
        return left;
    }
    // All that lies before an expired message has expired too.
    let reason = page.iter().find(|it| is_message(it)).and_then(Commit::purged_by);
    let reason = page.iter().find(|it| Some(it.position()) == reason).and_then(Commit::entry);
    match reason.map(|it| &it.content) {
        Some(Content::Expire { .. }) => 0,
        _ => messages.min(SEARCHED_MESSAGES_MAX.saturating_sub(messages)) as u32,
    }
}

/// Reads what `page`, which came with `stream`, lacks of the first `screen`.
pub(crate) async fn complete(
    group: &Group,
    stream: &VerifiedStream,
    screen: Window,
    page: &mut Vec<Commit>,
) -> Result<(), Error> {
    let wanted = stream.within(screen);
    loop {
        let count = lacking(screen, page);
        let missing = [wanted.start, page.first().map_or(wanted.end, Commit::index)];
        let [start, end] = missing.map(|index| stream.numbering().position(index));
        if count == 0 || start >= end {
            return Ok(());
        }
        let window = match screen.skips() {
            true => Window::MessagesBefore { start, end, count },
            false => Window::Before { end, count },
        };
        // Boxed, because few screens get this far.
        let mut earlier = Box::pin(group.read(stream.id(), window)).await?.page;
        earlier.retain(|commit| (start..end).contains(&commit.position()));
        // Only a loss, or leaving and coming back, can move it meanwhile.
        if earlier.last().is_none_or(|last| last.index() + 1 != missing[1]) {
            return Ok(());
        }
        page.splice(..0, earlier);
        let oldest = (0..page.len())
            .rev()
            .filter(|at| is_readable(&page[*at]))
            .nth(screen.count() as usize - 1);
        page.drain(..oldest.unwrap_or(0));
    }
}
