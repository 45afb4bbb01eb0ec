//! What a client knows of who governs a group, and of where to ask.

use std::sync::Arc;

use guildhall_protocol::verify::Lie;
use guildhall_protocol::{Card, Chain, ChainPart, GroupId, Hint, Signed};

use crate::{Client, Link};

/// Hints kept for one group. The oldest make way.
const HINTS_KEPT_MAX: usize = 16;

pub(crate) struct Directory {
    /// The longest chain verified.
    pub chain: Option<Arc<Chain>>,
    /// A chain that ends before this tenure is older than the invite.
    pub least_tenure: u32,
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
        Self { chain: chain.map(Arc::new), least_tenure, card, hints, authority: None }
    }

    /// The chain, if requests may be made on it.
    pub fn usable(&self) -> Option<&Arc<Chain>> {
        self.chain.as_ref().filter(|chain| chain.current().number >= self.least_tenure)
    }

    /// The tenure that requests name: the last one known, or else the invite's.
    pub fn tenure(&self) -> u32 {
        self.usable().map_or(self.least_tenure, |chain| chain.current().number)
    }

    /// How many records are known.
    pub fn records(&self) -> u32 {
        self.chain.as_ref().map_or(0, |chain| chain.records().len() as u32)
    }

    /// Returns whether it is new.
    pub fn add_hint(&mut self, hint: Hint) -> bool {
        let new = hint.within_limits() && !self.hints.contains(&hint);
        if new {
            self.hints.truncate(HINTS_KEPT_MAX - 1);
            self.hints.insert(0, hint);
        }
        new
    }

    /// Every server that may know the chain, the authority first.
    pub fn sources(&self) -> impl Iterator<Item = &Hint> {
        let card = self.card.as_ref().map(|card| &card.value.hint);
        card.into_iter().chain(self.hints.iter().filter(move |hint| Some(*hint) != card))
    }

    /// Verifies what `source` sent, and keeps what is new. Returns whether anything was.
    pub fn learn(
        &mut self,
        group: GroupId,
        part: &ChainPart,
        source: Option<&Arc<Link>>,
    ) -> Result<bool, Lie> {
        let longer = match &self.chain {
            Some(chain) => chain.merged(part.skipped, &part.records)?,
            None => Some(Chain::verify(group, &part.records)?),
        };
        let mut changed = longer.is_some();
        self.chain = longer.map(Arc::new).or(self.chain.take());
        let Some(server) = self.chain.as_ref().map(|chain| chain.current().server) else {
            return Ok(false);
        };
        // A former authority keeps the chain for good, so it stays a source.
        if let Some(former) = self.card.take_if(|card| card.value.hint.server != server) {
            self.add_hint(former.value.hint);
        }
        self.authority.take_if(|(link, _)| link.server() != server);
        if let Some(card) = &part.card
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
        Ok(changed)
    }

    /// The way to the last tenure's server, if any address of it is known.
    pub fn authority(&mut self, client: &Client) -> Option<Arc<Link>> {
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
