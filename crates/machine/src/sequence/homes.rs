//! How a home's contact comes into the group-wide stream: with the entry that names the home, in the
//! same command, or later from the home itself.

use std::sync::Arc;

use guildhall_protocol::{Contact, Content, FORMAT_3, Hint, PublicKey, Salt, StreamId};

use super::Sequencer;
use crate::format::Rule;
use crate::homes::{HomeRows, Kept};
use crate::{Caused, Changes, Group, HomeStep, Outcome, TenureId, View, Write, Written};

/// The homes that a command's entries name.
pub(super) struct NamedHomes {
    /// Each after the index of its write, and the member who names it.
    named: Vec<(usize, (PublicKey, PublicKey))>,
    brought: Option<Contact>,
    /// As the command found them. A home's last member may leave just before another names it.
    before: HomeRows,
}

impl Group {
    /// Each of `writes` that names a home in the roster: its author, and that home.
    pub fn homes_named<'a>(
        &self,
        writes: &'a [Write],
    ) -> impl Iterator<Item = (PublicKey, PublicKey)> + use<'a> {
        let group_wide = self.id().group.stream();
        let addressed = writes.iter().map(|write| &write.addressed);
        let entries = addressed.filter(move |it| it.stream == group_wide).map(|it| &it.entry);
        entries.filter_map(|entry| Some((entry.author, entry.content.named_home()?)))
    }

    /// Whether `writes` would give a member a home that cannot be called, even with what is `brought`.
    pub fn lacks_contact_for(&self, writes: &[Write], brought: Option<&Contact>) -> bool {
        self.homes_named(writes).any(|(user, home)| {
            !self.homes.has_row(&home)
                && brought.is_none_or(|contact| contact.hint().server != home)
                && !self.names(&user, home)
        })
    }

    fn names(&self, user: &PublicKey, home: PublicKey) -> bool {
        self.member(user).is_some_and(|member| member.profile.home == Some(home))
    }
}

impl NamedHomes {
    /// `None` if the proposer has not brought a contact that is needed: the group has lost it since.
    pub fn of(
        sequencer: &Sequencer<'_>,
        writes: &[Write],
        brought: Option<Contact>,
    ) -> Option<Self> {
        let group = &*sequencer.group;
        let writes = if sequencer.rules.has(Rule::HomesInStream) { writes } else { &[] };
        let named = |(index, write)| Some((index, group.homes_named(write).next()?));
        let named = writes.chunks(1).enumerate().filter_map(named).collect();
        let homes = Self { named, brought, before: group.homes.rows.clone() };
        (!group.lacks_contact_for(writes, homes.brought.as_ref())).then_some(homes)
    }

    /// After the writes: commits the row of each home that they have brought in, or have news of.
    pub fn commit(self, sequencer: &mut Sequencer<'_>, written: &[Written]) {
        for (index, (user, home)) in self.named {
            if sequencer.rules.has(Rule::ContactsWithCommits)
                && !matches!(written[index], Written::New(_))
            {
                continue;
            }
            let homes = &sequencer.group.homes;
            let lost = self.before.get(&home).filter(|_| !homes.has_row(&home));
            let news =
                self.brought.as_ref().filter(|it| it.hint().server == home && homes.wants(it));
            if (lost.is_some() || news.is_some()) && sequencer.group.names(&user, home) {
                sequencer.group.homes.rows.extend(lost.map(|row| (home, row.clone())));
                sequencer.keep_home(home, news.cloned());
                sequencer.changes.caused.push(Caused::contact(sequencer.group.id().group, user));
            }
        }
    }
}

impl Sequencer<'_> {
    fn keep_home(&mut self, home: PublicKey, news: Option<Contact>) {
        let id = self.group.id();
        self.bring_up_to_date(id.group.stream()).expect("the stream has a member");
        if let Some(contact) = news {
            self.group.homes.keep(Kept::untold(contact), id.number);
        }
        self.commit_home(home);
    }

    fn commit_home(&mut self, home: PublicKey) {
        let (id, entry) = (self.group.id(), self.group.homes.rows[&home].entry(home));
        self.author(id.group.stream(), entry, None).expect("a row is within the limits");
        self.changes.homes.insert(id);
    }

    /// Commits the rows that were kept beside `stream`, if it has just become able to take them.
    pub fn after_upgrade(&mut self, stream: StreamId) {
        let held = self.group.group_wide().filter(|held| held.tip().stream() == stream);
        if held.is_some_and(|held| held.state().settings.format == FORMAT_3) {
            self.commit_all_homes();
        }
    }

    fn commit_all_homes(&mut self) {
        self.group.homes.rows.clone().keys().for_each(|home| self.commit_home(*home));
    }
}

impl View {
    pub(crate) fn home_step(
        &mut self,
        id: TenureId,
        step: HomeStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        match step {
            HomeStep::Keep(cards) => {
                let is_one_each = !self.rules().has(Rule::HomesAreTold);
                self.group_mut(id)?.homes.keep_as_logged(cards, is_one_each);
                changes.homes.insert(id);
            }
            HomeStep::Called { hint, has_chain } => {
                let rows = &mut self.group_mut(id)?.homes.rows;
                let row = Arc::make_mut(rows.get_mut(&hint.server)?);
                let at = row.kept.iter().position(|kept| *kept.hint() == hint)?;
                row.kept[at].is_told = has_chain;
                if !has_chain {
                    row.kept.remove(at);
                    if row.kept.is_empty() {
                        rows.remove(&hint.server);
                    }
                }
            }
            HomeStep::Silent => {
                self.group_mut(id)?.homes.forget_telling();
                changes.homes.insert(id);
            }
            HomeStep::Erased { server } => {
                let keeps_formers = self.rules().has(Rule::FormersAreKept);
                let tenure = Arc::make_mut(&mut self.group_mut(id)?.tenure);
                if keeps_formers && tenure.chain.tenures().iter().any(|it| it.server == server) {
                    tenure.ancestry.add_former(server);
                }
                tenure.ancestry.keepers.retain(|keeper| keeper.hint.server != server);
            }
            HomeStep::StandbyMoved { hint, salt } => self.move_standby(id, hint, salt, changes)?,
            HomeStep::Certify { user, certificate, home, salt } => {
                return self.certify_at(id, (user, certificate), home, salt, changes);
            }
            HomeStep::Rehome { user, recovery, residence, salt } => {
                let sequencer = self.sequencer(id, salt, changes);
                let mut sequencer = sequencer.filter(|it| it.group.tenure.takes_writes())?;
                if sequencer.group.takes_residence(user, recovery, &residence) {
                    let (stream, home) = (id.group.stream(), residence.home.clone());
                    sequencer.bring_up_to_date(stream).ok()?;
                    sequencer
                        .author(stream, Content::Rehome { user, recovery, residence }, None)
                        .ok()?;
                    let news = home
                        .filter(Hint::within_limits)
                        .map(Contact::Hint)
                        .filter(|it| sequencer.group.homes.wants(it));
                    news.into_iter().for_each(|it| sequencer.keep_home(it.hint().server, Some(it)));
                    changes.caused.push(Caused::contact(id.group, user));
                    changes.readers.push((id, user));
                }
            }
            HomeStep::Commit { card, salt } => {
                let (home, contact) = (card.value.hint.server, Contact::Card(card));
                let sequencer = self.sequencer(id, salt, changes);
                let mut sequencer = sequencer.filter(|it| it.group.tenure.takes_writes())?;
                if sequencer.group.homes.wants(&contact) {
                    sequencer.keep_home(home, Some(contact));
                    changes.caused.push(Caused::card(id.group, home));
                }
            }
        }
        Some(Outcome::Done)
    }

    /// For data that is built offline: commits the rows that a group has been given.
    pub fn commit_seeded_homes(&mut self, id: TenureId) {
        if let Some(mut sequencer) = self.sequencer(id, Salt::default(), &mut Changes::default()) {
            sequencer.commit_all_homes();
        }
    }

    /// Before a freeze: a copy has only the cards that are in the stream.
    pub(crate) fn commit_former_cards(
        &mut self,
        id: TenureId,
        changes: &mut Changes,
    ) -> Option<()> {
        let mut sequencer = self.sequencer(id, Salt::default(), changes)?;
        if !sequencer.group.homes.rows.is_empty() {
            sequencer.bring_up_to_date(id.group.stream()).ok()?;
        }
        Some(())
    }
}
