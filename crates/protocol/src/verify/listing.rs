//! Pages of a roster, of bans, of invites, of channels or of timeouts.

use super::{Lie, Verifier, ensure};
use crate::{
    Ask, Channel, Frame, Hash, Head, Indexed, Invite, LinkFault, Listing, MapName, Member,
    Numbering, Operation, PublicKey, Roots, StreamId, Tagged,
};

/// Rows in the order of their keys' hashes.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Rows {
    Roster(Vec<(PublicKey, Member)>),
    Bans(Vec<(PublicKey, u64)>),
    Invites(Vec<(PublicKey, Invite)>),
    Channels(Vec<(StreamId, Channel)>),
    Timeouts(Vec<(PublicKey, crate::Time)>),
}

impl Rows {
    fn has_critical(&self) -> bool {
        match self {
            Self::Roster(rows) => rows.iter().any(|it| it.1.extensions.has_critical()),
            Self::Invites(rows) => rows.iter().any(|it| it.1.extensions.has_critical()),
            Self::Channels(rows) => rows.iter().any(|it| it.1.extensions.has_critical()),
            _ => false,
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Roster(rows) => rows.is_empty(),
            Self::Bans(rows) => rows.is_empty(),
            Self::Invites(rows) => rows.is_empty(),
            Self::Channels(rows) => rows.is_empty(),
            Self::Timeouts(rows) => rows.is_empty(),
        }
    }
}

/// Every row of a range of hashed keys, at a current head.
#[derive(Clone, Debug)]
pub struct VerifiedListing {
    head: Head,
    roots: Roots,
    rows: Rows,
    next: Option<Hash>,
}

impl VerifiedListing {
    /// The head that the rows belong to.
    pub fn head(&self) -> Head {
        self.head
    }

    /// The roots at that head, with the number of members.
    pub fn roots(&self) -> &Roots {
        &self.roots
    }

    /// The rows.
    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    /// Where the next page starts, or `None` after the last.
    pub fn next(&self) -> Option<Hash> {
        self.next
    }
}

impl Indexed for VerifiedListing {
    fn renumber(&mut self, numbering: &Numbering) {
        self.head.renumber(numbering);
        match &mut self.rows {
            Rows::Roster(rows) => rows.iter_mut().for_each(|it| it.1.renumber(numbering)),
            Rows::Bans(rows) => rows.iter_mut().for_each(|it| it.1.renumber(numbering)),
            Rows::Invites(rows) => rows.iter_mut().for_each(|it| it.1.renumber(numbering)),
            Rows::Channels(rows) => rows.iter_mut().for_each(|it| it.1.renumber(numbering)),
            Rows::Timeouts(_) => {}
        }
    }
}

impl Verifier<'_> {
    /// Checks the answer to an [`Operation::List`].
    pub fn listing(&self, ask: &Ask, frame: &Frame) -> Result<VerifiedListing, Lie> {
        let (
            &Operation::List { stream, map, from, .. },
            &Frame::Listing { ref statement, ref header, roots, through, ref rows },
        ) = (&ask.operation, frame)
        else {
            return Err(Lie::Shape);
        };
        let head = header.head();
        let statement = self.answer(ask.digest(), statement)?;
        ensure(statement.heads == [head] && head.stream == stream, Lie::Head)?;
        ensure(roots.digest() == header.state, LinkFault::Roots.into())?;
        let paths = from..=through;
        let rows = match (map, rows) {
            (MapName::Roster, Listing::Roster(proof)) => {
                let rows = proof.rows(roots.roster, paths);
                ensure(rows.iter().flatten().all(|(_, row)| !row.is_stripped()), Lie::Rows)?;
                rows.map(Rows::Roster)
            }
            (MapName::Bans, Listing::Bans(proof)) => proof.rows(roots.bans, paths).map(Rows::Bans),
            (MapName::Invites, Listing::Invites(proof)) => {
                proof.rows(roots.invites, paths).map(Rows::Invites)
            }
            (MapName::Timeouts, Listing::Timeouts(proof)) => {
                proof.rows(roots.timeouts, paths).map(Rows::Timeouts)
            }
            (MapName::Channels, Listing::Channels(proof)) => {
                let rows = proof.rows(roots.channels, paths).or(Err(Lie::Rows))?;
                let rows = Vec::from_iter(rows.into_iter().map(|(id, row)| (StreamId(id.0), row)));
                ensure(
                    rows.iter().all(|(id, row)| id.is_channel() && !row.is_stripped()),
                    Lie::Rows,
                )?;
                Ok(Rows::Channels(rows))
            }
            _ => return Err(Lie::Shape),
        };
        let (rows, next) = (rows.or(Err(Lie::Rows))?, successor(through));
        ensure(!rows.has_critical(), Lie::Later)?;
        // A page holds a row or reaches the end, so a relay cannot stretch a listing forever.
        ensure(!rows.is_empty() || next.is_none(), Lie::Range)?;
        Ok(VerifiedListing { head, roots, rows, next })
    }
}

fn successor(mut path: Hash) -> Option<Hash> {
    let last = path.0.iter().rposition(|&byte| byte != 0xff)?;
    path.0[last] += 1;
    path.0[last + 1..].fill(0);
    Some(path)
}
