//! What a client knows of who governs a group, and of where to ask.

use std::sync::Arc;

use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Card, Chain, ChainError, ChainPart, Contest, GroupId, Hash, Hint, Record, Request, Signed,
};

use crate::error::Fault;
use crate::{Client, Link};

/// Hints kept for one group. The oldest make way, but not the authority's.
const HINTS_KEPT_MAX: usize = 16;

pub(crate) struct Directory {
    /// The longest chain verified.
    pub chain: Option<Arc<Chain>>,
    /// A chain that ends before this tenure is older than the invite.
    pub least_tenure: u32,
    /// A record that an invite names, for as long as the chain lacks it.
    pub wanted: Option<Hash>,
    /// Once it has, an answer that is under way may continue the branch that was left.
    has_changed_branch: bool,
    /// Always the last tenure's server's.
    pub card: Option<Signed<Card>>,
    /// The newest first.
    pub hints: Vec<Hint>,
    /// The way to the last tenure's server, and whether it has answered there.
    authority: Option<(Arc<Link>, bool)>,
}

impl Directory {
    pub fn new(
        chain: Option<Chain>,
        least_tenure: u32,
        card: Option<Signed<Card>>,
        mut hints: Vec<Hint>,
    ) -> Self {
        let server = chain.as_ref().map(|chain| chain.current().server);
        let card = card.filter(|card| Some(card.value.hint.server) == server);
        hints.retain(Hint::within_limits);
        hints.truncate(HINTS_KEPT_MAX);
        Self {
            chain: chain.map(Arc::new),
            least_tenure,
            wanted: None,
            has_changed_branch: false,
            card,
            hints,
            authority: None,
        }
    }

    /// The chain, if requests may be made on it.
    pub fn usable(&self) -> Option<&Arc<Chain>> {
        self.chain
            .as_ref()
            .filter(|chain| self.wanted.is_none() && chain.current().number >= self.least_tenure)
    }

    /// The tenure that requests name: the last one known, or else the invite's.
    pub fn tenure(&self) -> u32 {
        self.usable().map_or(self.least_tenure, |chain| chain.current().number)
    }

    /// How many records are known.
    pub fn records(&self) -> u32 {
        self.chain.as_ref().map_or(0, |chain| chain.records().len() as u32)
    }

    /// Takes no chain that does not go on from a link's `record`. A branch that was left may have had more tenures.
    pub fn want(&mut self, record: Option<Hash>) {
        self.wanted = self.lacking(record);
        let is_left =
            |it: &mut Hash| self.chain.as_ref().is_some_and(|chain| chain.goes_on_from(*it));
        if self.wanted.take_if(is_left).is_some() {
            self.least_tenure = 0;
        }
    }

    /// The chain has won against `rival`, and so goes on from any record of that. Returns whether one was wanted.
    pub fn has_beaten(&mut self, rival: &Chain) -> bool {
        let was_wanted = self.wanted.take_if(|it| rival.has(*it)).is_some();
        if was_wanted {
            self.least_tenure = 0;
        }
        was_wanted
    }

    /// `record`, unless the chain has it.
    pub fn lacking(&self, record: Option<Hash>) -> Option<Hash> {
        record.filter(|record| self.chain.as_ref().is_none_or(|chain| !chain.has(*record)))
    }

    /// The hash of the last record known.
    pub fn last(&self) -> Option<Hash> {
        self.chain.as_ref().map(|chain| chain.last())
    }

    /// What a request that goes straight to the server of `tenure` is bound to.
    pub fn record_of(&self, tenure: u32) -> Option<Hash> {
        Some(self.chain.as_ref()?.tenure(tenure)?.record)
    }

    /// Asks any server for what the chain lacks.
    pub fn request(&self, group: GroupId) -> Request {
        let (known, last) = self.held();
        Request::Chain { group, known, last }
    }

    /// How many records a server need not send, and one that its chain must have. While one is
    /// wanted, those that are known may be of another branch.
    pub fn held(&self) -> (u32, Option<Hash>) {
        self.wanted.map_or((self.records(), self.last()), |wanted| (0, Some(wanted)))
    }

    /// Makes it the first hint of its server. Returns whether it was not.
    pub fn add_hint(&mut self, hint: Hint) -> bool {
        let first = self.hints.iter().find(|known| known.server == hint.server);
        let new = hint.within_limits() && first != Some(&hint);
        if new {
            self.hints.retain(|known| *known != hint);
            if self.hints.len() >= HINTS_KEPT_MAX {
                let authority = self.chain.as_ref().map(|chain| chain.current().server);
                // Anyone can name the authority's key, so among its addresses the older ones stay.
                let oldest = self.hints.iter().rposition(|it| Some(it.server) != authority);
                self.hints.remove(oldest.unwrap_or(0));
            }
            self.hints.insert(0, hint);
        }
        new
    }

    /// Adds those of other servers, after all that are known.
    pub fn add_spare_hints(&mut self, hints: &[Hint]) {
        let is_new =
            |new: &&Hint| new.within_limits() && self.sources().all(|it| it.server != new.server);
        self.hints.extend(Vec::from_iter(hints.iter().filter(is_new).cloned()));
        self.hints.truncate(HINTS_KEPT_MAX);
    }

    /// The hints to store. The user's `home` is told of handoffs, and may not be theirs next time.
    pub fn hints_with(&self, home: Option<&Hint>) -> Vec<Hint> {
        let mut hints = self.hints.clone();
        if let Some(home) = home.filter(|home| self.sources().all(|hint| hint != *home)) {
            hints.truncate(HINTS_KEPT_MAX - 1);
            hints.push(home.clone());
        }
        hints
    }

    /// Every server that may know the chain, the authority first.
    pub fn sources(&self) -> impl Iterator<Item = &Hint> {
        let card = self.card.as_ref().map(|card| &card.value.hint);
        card.into_iter().chain(self.hints.iter().filter(move |hint| Some(*hint) != card))
    }

    /// Verifies `part`, and returns the chain that it makes if that is longer.
    pub fn longer(&self, group: GroupId, part: &ChainPart) -> Result<Option<Chain>, Fault> {
        let longer = match &self.chain {
            Some(chain) => chain.merged(part.skipped, &part.records),
            None => Chain::verify(group, &part.records).map(Some),
        };
        // A loss can race any record, and a tail's server goes by tenure numbers. So it may honestly leave
        // out where its branch parts from this one.
        let has_loss = part.records.iter().any(|it| matches!(it, Record::Loss(_)))
            || self.chain.as_ref().is_some_and(|chain| chain.current().loss > 0);
        let may_be_astray = self.has_changed_branch || has_loss && part.skipped > 1;
        longer.map_err(|error| match error {
            ChainError::Link(_) | ChainError::Conflict(_) if may_be_astray => Fault::Behind,
            error => Lie::from(error).into(),
        })
    }

    /// Takes `chain` in place of the one known, and `card` if it is newer. Returns whether anything
    /// has changed.
    pub fn take(
        &mut self,
        chain: Option<Chain>,
        card: Option<&Signed<Card>>,
        source: Option<&Arc<Link>>,
    ) -> bool {
        let mut changed = chain.is_some();
        let both = self.chain.as_ref().zip(chain.as_ref());
        self.has_changed_branch |= both.is_some_and(|(old, new)| !new.has(old.last()));
        // The link's tenure may have been on the branch that has lost.
        if let Some((_, new)) = both.filter(|(old, new)| old.contest(new) == Contest::Wins) {
            self.least_tenure = self.least_tenure.min(new.current().number);
        }
        self.chain = chain.map(Arc::new).or(self.chain.take());
        self.want(self.wanted);
        let Some(chain) = &self.chain else { return false };
        let server = chain.current().server;
        // A former authority keeps the chain for good, so it stays a source.
        if let Some(former) = self.card.take_if(|card| card.value.hint.server != server) {
            self.add_hint(former.value.hint);
        }
        self.authority.take_if(|(link, _)| link.server() != server);
        if let Some(card) = card
            && card.value.hint.server == server
            && self.card.as_ref().is_none_or(|ours| ours.value.serial < card.value.serial)
            && card.is_valid()
        {
            self.card = Some(card.clone());
            self.authority.take_if(|(link, _)| !link.is_to(&card.value.hint));
            changed = true;
        }
        if let Some(source) = source
            && source.server() == server
            && !matches!(self.authority, Some((_, true)))
        {
            self.authority = Some((source.clone(), true));
            changed = true;
        }
        changed
    }

    /// A card is its server's, so the newest serves all of a client's groups there.
    pub fn share_card(&mut self, client: &Client) {
        let Some(server) = self.chain.as_ref().map(|chain| chain.current().server) else { return };
        let mut cards = client.cards();
        let shared = cards.get(&server).map(Box::as_ref);
        self.take(None, shared, None);
        if let Some(card) = self.card.as_ref().filter(|card| shared != Some(card)) {
            cards.insert(server, card.clone().into());
        }
    }

    /// The way to the last tenure's server, if any address of it is known.
    pub fn authority(&mut self, client: &Client) -> Option<Arc<Link>> {
        self.share_card(client);
        if self.authority.is_none() {
            let first = self.addresses(client).next().map(|hint| client.link(hint));
            self.authority = first.map(|link| (link, false));
        }
        self.authority.as_ref().map(|(link, _)| link.clone())
    }

    /// Moves on from `link` to the authority's next known addresses.
    pub fn authority_failed(&mut self, client: &Client, link: &Arc<Link>) {
        if self.authority.as_ref().is_some_and(|(ours, _)| Arc::ptr_eq(ours, link)) {
            let later = self.addresses(client).skip_while(|hint| !link.is_to(hint));
            let next = later.filter(|hint| !link.is_to(hint)).map(|hint| client.link(hint)).next();
            self.authority = next.map(|link| (link, false));
        }
    }

    fn addresses<'a>(&'a self, client: &'a Client) -> impl Iterator<Item = &'a Hint> {
        let server = self.chain.as_ref().map(|chain| chain.current().server);
        let home = client.options().home.iter();
        let home = home.filter(|home| self.sources().all(|hint| hint != *home));
        self.sources().chain(home).filter(move |hint| Some(hint.server) == server)
    }
}

#[test]
fn a_hint_that_is_given_again_comes_before_its_servers_other_addresses() {
    let hint = |address: &str| Hint {
        server: guildhall_protocol::PublicKey::ZERO,
        addresses: vec![address.into()],
    };
    let mut directory = Directory::new(None, 0, None, Vec::new());
    let are_news = ["new:1", "old:1", "new:1", "new:1"].map(|it| directory.add_hint(hint(it)));
    assert!(directory.sources().eq(&[hint("new:1"), hint("old:1")]));
    assert_eq!(are_news, [true, true, true, false]);
}
