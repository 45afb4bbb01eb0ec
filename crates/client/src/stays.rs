//! Finding a stay in a circle that began and ended while nothing read. The roster names only the
//! latest admission, so earlier ones are looked for in the stream.

use guildhall_protocol::verify::{Commit, VerifiedStream};
use guildhall_protocol::{Content, Refusal, Time};

use crate::{Direction, Error, Group};

/// Most searches end within the first page, so pages begin this short and double.
const FIRST_PAGE_SLOTS: u32 = 32;

impl Group {
    /// Where the first of the user's stays in `stream` that had not ended before `looked` begins.
    /// `screen` is what the caller has of its newest commits.
    pub(crate) async fn first_admission(
        &self,
        stream: &VerifiedStream,
        screen: &[Commit],
        looked: Time,
    ) -> Result<u64, Error> {
        let (user, member) = (Some(self.client().user()), stream.member());
        let (mut first, mut end, mut is_inside) = (member.joined, member.joined, false);
        // An outsider can be banned too, so a ban does not prove a stay.
        let mut is_sure = false;
        let mut page = Vec::from_iter(screen.iter().filter(|it| it.position() < end).cloned());
        let mut slots = FIRST_PAGE_SLOTS;
        loop {
            for commit in page.iter().rev() {
                if !(is_inside && is_sure) && commit.header().time < looked {
                    return Ok(first);
                }
                end = commit.position();
                match commit.entry() {
                    Some(entry) if entry.admits() == user => (first, is_inside) = (end, false),
                    Some(entry) if entry.removes() == user => {
                        (is_inside, is_sure) =
                            (true, !matches!(entry.content, Content::Ban { .. }));
                    }
                    _ => {}
                }
            }
            let mut earlier =
                self.pages(stream.id(), member.floor..end, Direction::Backwards, slots);
            page = match earlier.next().await {
                Ok(Some(page)) => page,
                // A stay may have begun below the floor. With nothing there, it was an outsider's ban.
                Ok(None) if is_inside && end > 0 => return Ok(end),
                // A refusal means that the user has been removed since, which the tail will show.
                Ok(None) | Err(Error::Refused(Refusal::NoAccess)) => return Ok(first),
                Err(error) => return Err(error),
            };
            slots = slots.saturating_mul(2);
        }
    }
}
