//! When a first screen is whole.

use guildhall_protocol::verify::{Commit, VerifiedStream};
use guildhall_protocol::{Class, Content, Index, Jumps, Positions, Window};

use crate::{Error, Group};

/// How many messages a screen fetches to find some that can be read. It fetches none that it knows to be purged.
const SEARCHED_MESSAGES_MAX: usize = 800;
/// How many purges it reads to know that.
const PURGES_MAX: u32 = 1024;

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

/// The indexes that the moderators' purges among `commits` name.
fn purged(commits: &[Commit], jumps: &Jumps) -> impl Iterator<Item = Positions> {
    let contents = commits.iter().filter_map(Commit::entry).map(|it| &it.content);
    let purges = contents.filter(|it| matches!(it, Content::Purge { .. }));
    purges.flat_map(|it| it.purged(jumps).into_owned())
}

/// Where the run of purged indexes begins that reaches up to `end`.
fn before_purged(end: u64, mut ranges: Vec<Positions>) -> u64 {
    ranges.sort_unstable_by_key(|it| std::cmp::Reverse(it.end));
    ranges.iter().fold(end, |end, it| if it.end >= end { it.start.min(end) } else { end })
}

/// Reads what `page`, which came with `stream`, lacks of the first `screen`.
pub(crate) async fn complete(
    group: &Group,
    stream: &VerifiedStream,
    screen: Window,
    page: &mut Vec<Commit>,
) -> Result<(), Error> {
    let wanted = stream.within(screen);
    let (mut later_purges, mut reads) = (Vec::new(), 0);
    loop {
        let count = lacking(screen, page);
        let mut missing = [wanted.start, page.first().map_or(wanted.end, Commit::index)];
        let withheld = page.iter().rfind(|it| is_message(it) && !is_readable(it));
        if let Some(start) = withheld.filter(|_| screen.skips() && count > 0).map(Commit::position)
        {
            // A page that goes backwards has only the purges of its own slots. A large raid has many more.
            if reads == 1 && wanted.start < missing[1] {
                let end = stream.numbering().position(wanted.end);
                let window = Window::MessagesFrom { start, end, count: PURGES_MAX };
                later_purges = Box::pin(group.read(stream.id(), window)).await?.page;
            }
            let jumps = &stream.settings().jumps;
            let ranges = purged(page, jumps).chain(purged(&later_purges, jumps)).collect();
            missing[1] = Index(before_purged(missing[1].0, ranges));
        }
        reads += 1;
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
