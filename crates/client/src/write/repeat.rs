//! Which of the user's own commits a declared loss has taken, and committing them again.

use std::sync::Arc;

use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{
    Addressed, Chain, Content, Hash, NO_TURN, Positions, Refusal, StreamId, Time,
};

use crate::state::losses::{Losses, Own, Place, author_hash};
use crate::{Direction, Error, Group};

/// One of the user's own commits that a declared loss has taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lost {
    /// Where it was. No other commit will have this position.
    pub position: u64,
    /// When it was committed.
    pub time: Time,
    /// The stream, and the entry.
    pub addressed: Arc<Addressed>,
    /// If not, it is later than the copy, and its stream has not been shown since or cannot be read.
    pub is_certain: bool,
}

impl Lost {
    pub(crate) fn author_hash(&self) -> Hash {
        author_hash(&self.addressed)
    }
}

impl Losses {
    fn lost(&self, chain: &Chain, own: &Own) -> Option<Lost> {
        let Own { place, time, addressed, .. } = own;
        if chain.continues(place.record) {
            return None;
        }
        let numbering = self.numbering(addressed.stream);
        let is_certain = !chain.has(place.record) || numbering.is_under(chain.current());
        let since = chain.tenures().iter().skip_while(|it| it.record != place.record).skip(1);
        let is_lost = match is_certain {
            true => !place.is_in(chain, &numbering),
            false => since.filter_map(|it| it.copied).any(|copied| copied <= *time),
        };
        let (position, time, addressed) = (place.position, *time, addressed.clone());
        is_lost.then_some(Lost { position, time, addressed, is_certain })
    }
}

impl Group {
    /// Those of the user's last 256 commits, within 64 KiB, that are lost as far as this client has
    /// heard. They come in the order to [repeat](Self::repeat) them in: messages last, so that bans
    /// and purges close their doors first. All else keeps its order, since one may undo another.
    /// The outbox repeats its own, so those are left out.
    pub fn lost(&self) -> Vec<Lost> {
        let (mut lost, knowledge) = (self.all_lost(), self.knowledge());
        lost.retain(|lost| {
            let hash = lost.author_hash();
            knowledge.writes.outbox.all().iter().all(|it| it.author_hash != hash)
        });
        lost
    }

    pub(crate) fn all_lost(&self) -> Vec<Lost> {
        let knowledge = self.knowledge();
        let (losses, Some(chain)) = (&knowledge.reader.losses, &knowledge.finder.directory.chain)
        else {
            return Vec::new();
        };
        let mut lost = Vec::from_iter(losses.own.iter().filter_map(|own| losses.lost(chain, own)));
        lost.sort_by_key(|it| matches!(it.addressed.entry.content, Content::Message { .. }));
        lost
    }

    /// Has [`Self::lost`] no longer list `lost`.
    pub fn dismiss(&self, lost: &Lost) {
        self.reader().losses.own.retain(|own| !own.is(lost));
    }

    /// Commits a lost entry again, at most once however often this is called. Returns `None` if it
    /// has landed and its receipt has expired, or if all that it purged is lost too. After a failure it stays
    /// listed.
    pub async fn repeat(&self, lost: &Lost) -> Result<Option<Receipt>, Error> {
        self.hide_streams_left().await?;
        let place = |it: &Lost| (it.addressed.stream, it.position);
        let Some(lost) = self.lost().into_iter().find(|it| place(it) == place(lost)) else {
            return Ok(None);
        };
        // Until its deadline anyone can land the same bytes, so only their refusal frees the way.
        let receipt = match self.submit(vec![Addressed::clone(&lost.addressed)]).await?.results()[0]
        {
            Ok(receipt) => Some(receipt),
            Err(refusal @ (Refusal::NotMember | Refusal::Unsettled)) => Err(refusal)?,
            Err(Refusal::DeadlinePassed) if let Some(own) = self.landing(&lost).await? => {
                self.reader().losses.note_own(own);
                None
            }
            // A circle is named after its creation, so this would be another, beside one that may be there.
            Err(refusal) if matches!(lost.addressed.entry.content, Content::Create { .. }) => {
                Err(refusal)?
            }
            Err(_) => self.sign_anew(&lost).await?,
        };
        // A receipt has taken its place, even at the same position if a later backup has brought it back.
        if receipt.is_none() {
            self.dismiss(&lost);
        }
        Ok(receipt)
    }

    /// Where the entry's own bytes are in the stream after the loss, if they are.
    async fn landing(&self, Lost { position, addressed, .. }: &Lost) -> Result<Option<Own>, Error> {
        let Addressed { stream, entry } = &**addressed;
        let hash = entry.hashes(self.id(), *stream).entry;
        let mut pages =
            self.pages(*stream, *position..u64::MAX, Direction::Forwards, PAGE_SLOTS_MAX);
        loop {
            let page = match pages.next().await {
                Ok(Some(page)) => page,
                Ok(None) | Err(Error::Refused(Refusal::NoAccess)) => return Ok(None),
                Err(error) => return Err(error),
            };
            let mut headers = page.iter().map(|commit| commit.header());
            if let Some(end) = headers.find(|it| it.entry == hash || it.time > entry.deadline) {
                let place = self.chain().and_then(|it| Place::of(&it, end.tenure, end.position));
                let own = |place| Own::new(place, end.time, Addressed::clone(addressed));
                return Ok(place.filter(|_| end.entry == hash).map(own));
            }
        }
    }

    async fn sign_anew(&self, lost: &Lost) -> Result<Option<Receipt>, Error> {
        let Addressed { stream, entry } = &*lost.addressed;
        let content = match &entry.content {
            Content::Purge { ranges } => Content::Purge { ranges: self.survivors(*stream, ranges) },
            content => content.clone(),
        };
        let is_moot = match &content {
            Content::Purge { ranges } => ranges.is_empty(),
            Content::Retract { position, .. } => {
                !self.reader().losses.numbering(*stream).has(*position)
            }
            _ => false,
        };
        if is_moot {
            return Ok(None);
        }
        let anew = self.sign(*stream, content).await?;
        // Whoever is out of a stream cannot read whether their join is there, but its turn is over.
        if !lost.is_certain && anew.entry.annex.turn.filter(|it| *it != NO_TURN) > entry.annex.turn
        {
            return Ok(None);
        }
        if let Some(own) = self.reader().losses.own.iter_mut().find(|own| own.is(lost)) {
            // If the outcome stays unknown, the next call goes on with these bytes.
            own.addressed = Arc::new(anew.clone());
        }
        self.commit(anew).await.map(Some)
    }

    /// The parts of `ranges` that the last snapshot of `stream` did not show to be lost.
    pub(crate) fn survivors(&self, stream: StreamId, ranges: &[Positions]) -> Vec<Positions> {
        let numbering = self.reader().losses.numbering(stream);
        ranges.iter().flat_map(|range| numbering.survivors(range.clone())).collect()
    }
}

impl Own {
    fn is(&self, lost: &Lost) -> bool {
        (self.addressed.stream, self.place.position) == (lost.addressed.stream, lost.position)
    }
}
