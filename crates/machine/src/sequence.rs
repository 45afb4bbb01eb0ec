//! Puts entries in order. The fold judges each within its stream; this adds the rules that span
//! streams.

mod certificates;
mod channels;
mod drafts;
mod heirs;
mod homes;
mod jumps;
mod late_joins;
mod late_leaves;
mod seniors;
mod timeouts;

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Class, Closing, Contact, Content, Entry, FORMAT_1, Facts, Hash, Header, Index,
    MerkleMap, PublicKey, Record, Refusal, Role, Salt, StreamId, Time,
};

use self::homes::NamedHomes;
pub use self::late_joins::LeaveMark;
use super::ancestry::process_of;
use super::finality::{Finality, Sender};
use super::format::{Rule, Rules};
use super::group::RosterChange;
use super::links::Joins;
use super::passes::Passes;
use super::refusals::Refused;
use super::{Changes, Group, Known, Outcome, TenureId, View, Write, Written};
use crate::charges::slot_bytes;
use crate::history::Stream;
use crate::row_bytes::VERSION_BYTES;

/// So many of a command's writes are warmed at once. More would not stay in the cache.
const WARM_WRITES: usize = 32;

/// Most of the time that an entry takes is spent waiting for memory, above all on its author's
/// way through a roster. Here many wait together.
fn warm(group: &Group, writes: &[Write]) {
    let (mut inserts, mut searches) = (Vec::new(), Vec::new());
    let wide = group.group_wide().map(|stream| &stream.state().roster);
    for Addressed { stream, entry } in writes.iter().map(|write| &write.addressed) {
        let own = group.streams.get(stream).map(|held| (&held.state().roster, &entry.author));
        match entry.admits() {
            Some(_) => inserts.extend(own),
            None => searches.extend(own.into_iter().chain(wide.zip(Some(&entry.author)))),
        }
    }
    MerkleMap::warm_inserts(inserts.into_iter());
    let entries = writes.iter().map(|write| &write.addressed);
    let entering =
        entries.filter(|it| it.stream != group.id().group.stream() && it.entry.admits().is_some());
    group.circles.warm(entering.map(|it| &it.entry.author));
    MerkleMap::warm_searches(searches.into_iter());
}

/// One command's work on one group.
pub(super) struct Sequencer<'a> {
    pub group: &'a mut Group,
    pub time: Time,
    salt: Salt,
    changes: &'a mut Changes,
    erasures: &'a mut u64,
    restart: &'a Option<Arc<crate::Restart>>,
    pub rules: Rules,
}

impl View {
    pub(super) fn sequencer<'a>(
        &'a mut self,
        id: TenureId,
        salt: Salt,
        changes: &'a mut Changes,
    ) -> Option<Sequencer<'a>> {
        let rules = self.rules();
        let group = Arc::make_mut(self.groups.get_mut(&id)?);
        let time = group.time(self.time);
        let (erasures, restart) = (&mut self.erasures, &self.restart);
        Some(Sequencer { rules, group, time, salt, changes, erasures, restart })
    }

    pub(super) fn write(
        &mut self,
        id: TenureId,
        (writes, contact): (Vec<Write>, Option<Contact>),
        salt: Salt,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        // Text that comes after its tenure was erased is in the log all the same.
        self.erasures += u64::from(!self.groups.contains_key(&id));
        if self.rules().has(Rule::Ancestry) && !self.rules().has(Rule::Proposers) {
            self.count_command_of(process_of(&salt));
        }
        self.check_authors(id.group, &writes).ok()?;
        let tells_homes = self.rules().has(Rule::HomesAreTold);
        let mut sequencer =
            self.sequencer(id, salt, changes).filter(|it| it.group.tenure.takes_writes())?;
        if sequencer.group.is_too_soon(&writes, sequencer.time) {
            return None;
        }
        let homes = NamedHomes::of(&sequencer, &writes, contact)?;
        let records = sequencer.group.tenure.chain.records().len();
        let joins = Joins::of(sequencer.group, &writes, sequencer.time);
        let passes = Passes::of(sequencer.group, &writes);
        let bytes = sequencer.group.fed_bytes(&writes);
        let for_homes = crate::untold_joins::for_homes(id.group, &writes);
        let mut writes = writes.into_iter();
        let mut written = Vec::with_capacity(writes.len());
        while writes.len() > 0 {
            warm(sequencer.group, &writes.as_slice()[..writes.len().min(WARM_WRITES)]);
            written.extend(writes.by_ref().take(WARM_WRITES).map(|write| sequencer.write(write)));
        }
        if sequencer.rules.has(Rule::LinksSpentTogether) {
            joins.spend(sequencer.group, &written, sequencer.time);
        }
        if sequencer.rules.has(Rule::PassesSpentTogether) {
            passes.spend(sequencer.group, &written);
        }
        homes.commit(&mut sequencer, &written);
        if sequencer.group.tenure.chain.records().len() > records {
            let chain = sequencer.group.tenure.chain.clone();
            if tells_homes {
                sequencer.group.homes.forget_telling();
                changes.homes.insert(id);
            }
            self.learn(Known::from(chain), changes);
        }
        self.keep_untold(id, for_homes, &written);
        self.note_written(id, bytes);
        Some(Outcome::Written(written))
    }

    pub(super) fn expire(
        &mut self,
        id: TenureId,
        stream: StreamId,
        (before, cited): (u64, Facts),
        salt: Salt,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let mut sequencer =
            self.sequencer(id, salt, changes).filter(|it| it.group.tenure.takes_writes())?;
        let held = sequencer.group.streams.get(&stream).filter(|held| held.expired() < before)?;
        let before = held.numbering(&sequencer.group.tenure.chain)?.position(Index(before - 1)) + 1;
        let content = Content::Expire { before, retention_s: held.state().settings.retention_s? };
        Some(
            sequencer
                .author(stream, content, Some(cited))
                .map_or_else(Outcome::Refused, |_| Outcome::Done),
        )
    }
}

impl Sequencer<'_> {
    fn write(&mut self, write: Write) -> Written {
        let (deadline, entry) = (write.addressed.entry.deadline, write.hashes.entry);
        let stream = self.group.streams.get(&write.addressed.stream);
        let earlier = stream.and_then(|stream| {
            Some((stream, stream.position_of(&write.addressed.entry, &write.hashes)?))
        });
        // A retry has put the text in the log again.
        *self.erasures += u64::from(earlier.is_some_and(|(stream, at)| stream.purged_since(at)));
        let form = write.addressed.entry.check_form(self.time);
        // A deadline that is too far off comes near in time. Other faults of form stay.
        let is_kept = !self.rules.has(Rule::CountedRefusals);
        let lasting = form.err().filter(|&it| it != Refusal::DeadlineTooFar || is_kept);
        if let Some(refusal) = lasting.or(self.group.tenure.refusals.find(deadline, entry)) {
            return Written::Refused(refusal);
        }
        if let Some((_, position)) = earlier {
            return Written::Earlier(position);
        }
        // No key comes back, so this is final without a record, which a thief could use up.
        let signed = &write.addressed.entry;
        if let Err(refusal) = self.group.check_key(&signed.author, signed.keys()) {
            return Written::Refused(refusal);
        }
        if let Err(refusal) = self.note_leaving(&write.addressed) {
            return Written::Refused(refusal);
        }
        let sender = Sender::of(self.group.id().group, &write.addressed);
        let charge = crate::charge(self.group.id().group, signed);
        let is_retraction = matches!(signed.content, Content::Retract { .. });
        let entered =
            signed.admits().filter(|it| *it == signed.author).map(|_| write.addressed.stream);
        let outcome = form.and_then(|()| self.write_new(write));
        let stays = matches!(outcome, Err(Refusal::AlreadyMember));
        let written = match outcome {
            Ok(header) => Written::New(header),
            Err(refusal) => Written::Refused(self.settle(sender, (deadline, entry), refusal)),
        };
        let is_marked = matches!(written, Written::Refused(Refusal::AlreadyMember))
            || self.rules.has(Rule::MarksAlwaysFit);
        if let Some(stream) = entered.filter(|_| stays && is_marked) {
            self.note_staying(sender, stream);
        }
        // A refused entry has taken room in the log too. But if it is of a kind whose refusal is
        // never kept, whoever has seen it could have it counted again and again.
        let counts = match written {
            Written::Refused(_) => matches!(sender.finality(self.group), Finality::Kept(..)),
            // Only the replica that let it in has seen whether it took any text back.
            _ => !is_retraction,
        };
        self.changes.charges.extend(charge.filter(|_| counts));
        written
    }

    /// Makes `refusal` final and returns it, or else returns a refusal that is not final.
    fn settle(
        &mut self,
        sender: Sender,
        (deadline, entry): (Time, Hash),
        refusal: Refusal,
    ) -> Refusal {
        let (account, most) = match sender.finality(self.group) {
            _ if !self.rules.has(Rule::CountedRefusals) => (PublicKey::ZERO, u32::MAX),
            Finality::Kept(account, most) if self.rules.has(Rule::StrangersApart) => {
                let ahead_s = deadline.saturating_sub(self.time);
                sender.account_apart(self.group, account, ahead_s).unwrap_or((account, most))
            }
            Finality::Kept(account, most) => (account, most),
            Finality::Inherent => return refusal,
            Finality::None => return Refusal::NotMember,
        };
        let refusals = &mut Arc::make_mut(&mut self.group.tenure).refusals;
        refusals.note(Refused { deadline, entry, refusal, account }, most, self.time)
    }

    fn write_new(&mut self, write: Write) -> Result<Header, Refusal> {
        let Addressed { stream, entry } = &write.addressed;
        if entry.content.is_by_authority() {
            return Err(Refusal::NoAccess);
        }
        if !self.rules.takes(entry) {
            return Err(Refusal::Misplaced);
        }
        if self.rules.goes_by_leaves() && self.group.is_outdated_join(&write.addressed, self.time) {
            return Err(Refusal::DeadlineTooFar);
        }
        if self.rules.has(Rule::Limits) && !self.group.has_room_for_row(*stream, entry, self.time) {
            return Err(Refusal::TooLarge);
        }
        self.check_leave(&write.addressed)?;
        if stream.is_channel() {
            return self.commit(write);
        }
        self.check_join(&write.addressed)?;
        let deadline = entry.deadline;
        if *stream != self.group.id().group.stream() {
            self.check_circle_entry(*stream, entry)?;
            self.upgrade(*stream, entry)?;
            let (circle, removed) = (*stream, entry.removes());
            let needed = entry.content.role_needed(true);
            // An earlier release may have left the circle with no owner.
            if needed > Role::Member
                && self.role_in(circle, &entry.author).is_some_and(|role| role < needed)
            {
                self.name_heir(circle);
            }
            let role = removed.and_then(|user| self.role_in(circle, &user));
            let header = self.commit(write)?;
            if header.position == 0 {
                self.jump_if_remade(circle, deadline);
            }
            if let Some(user) = removed {
                self.after_removal(circle, user, role);
            }
            return Ok(header);
        }
        self.upgrade(*stream, entry)?;
        if entry.content.changes_profile() {
            self.changes.readers.push((self.group.id(), entry.author));
        }
        let (removed, chain) = (entry.removes(), self.chain_after(entry)?);
        let guarded = self.group.guarded_removal(entry);
        if guarded.is_some_and(|user| self.group.owns_circle_of(&user, &entry.author)) {
            return Err(Refusal::Guarded);
        }
        // A second closing would let a moderator keep a dormant circle for ever.
        let is_repeat = guarded.is_some_and(|user| self.group.member(&user).is_none());
        let channel = entry.channel(self.group.id().group);
        let meters = match self.rules.has(Rule::ChannelAllowances) {
            true => self.group.count_channel(entry, self.time)?,
            false => None,
        };
        let header = self.commit(write)?;
        if let Some((meters, wide)) = meters.zip(self.group.streams.get_mut(&header.stream)) {
            Arc::make_mut(wide).set_meters(meters);
        }
        if let Some(channel) = channel.filter(|it| !self.group.streams.contains_key(it)) {
            self.begin_channel(channel);
            self.jump_if_remade(channel, deadline);
        }
        if let Some(chain) = chain {
            Arc::make_mut(&mut self.group.tenure).chain = Arc::new(chain);
        }
        if let Some(user) = removed {
            if self.group.has_channels() {
                self.changes.removed.push((self.group.id(), user, header.position));
            }
            if self.rules.has(Rule::OffersEndWithStays) {
                self.group.note_departure(user, self.time);
            }
            if !is_repeat {
                self.remove_from_circles(user, guarded.is_some());
            }
        }
        Ok(header)
    }

    /// Ends the stays of one who is not in the group. If it `spares` those that they are alone
    /// in, they lie [dormant](crate::dormant).
    pub fn remove_from_circles(&mut self, user: PublicKey, spares: bool) {
        for &circle in self.group.circles.take(&user).iter() {
            let role = self.role_in(circle, &user);
            if self.rules.has(Rule::Turns) {
                self.bring_up_to_date(circle).expect("the index follows the rosters");
            }
            if spares && self.group.streams[&circle].state().roster.len() == 1 {
                self.close(circle, user);
                continue;
            }
            if spares && role == Some(Role::Owner) {
                self.begin_heirs_wait(circle);
            }
            self.author(circle, Content::Removal { user }, None)
                .expect("the index follows the rosters");
            self.after_removal(circle, user, role);
        }
    }

    /// Brings a stream up to date, if `entry` is from a member or
    /// the holder of an invite. So no stream's upgrade waits for another's, which would count them.
    fn upgrade(&mut self, stream: StreamId, entry: &Entry) -> Result<(), Refusal> {
        let is_due = |held: &Arc<Stream>| {
            let state = held.state();
            state.settings.format < self.rules.entry_format()
                && match &entry.content {
                    Content::Join { invite, .. } => state.invites.get(invite).is_some(),
                    Content::Accept | Content::Decline => {
                        state.live_invite(&entry.author, self.time).is_some_and(|it| it.is_offer())
                    }
                    _ => state.roster.get(&entry.author).is_some(),
                }
        };
        match self.group.streams.get(&stream).is_some_and(is_due) {
            true => self.bring_up_to_date(stream),
            false => Ok(()),
        }
    }

    /// Moves a stream to the format of this command's entries, one format at a time.
    pub fn bring_up_to_date(&mut self, stream: StreamId) -> Result<(), Refusal> {
        let wanted = self.rules.entry_format();
        while self.group.streams.get(&stream).is_some_and(|it| it.state().settings.format < wanted)
        {
            self.author(stream, Content::Upgrade, None)?;
            self.after_upgrade(stream);
        }
        Ok(())
    }

    fn role_in(&self, circle: StreamId, user: &PublicKey) -> Option<Role> {
        Some(self.group.streams.get(&circle)?.state().roster.get(user)?.role)
    }

    /// Gives `circle` an owner, if it has members and none.
    fn name_heir(&mut self, circle: StreamId) {
        let held = &self.group.streams[&circle];
        // A source may have removed the owner with no cause, and readers would blame this server.
        let is_warranted = |wide: &Arc<Stream>| held.allows_heir(held.size(), wide);
        if let Some(user) = held.state().heir().filter(|_| self.rules.has(Rule::Heirs))
            && (!self.rules.has(Rule::WarrantedHeirs)
                || self.group.group_wide().is_some_and(is_warranted))
        {
            let content = Content::PassOwnership { user, record: None };
            // It is refused only if the tenure's key is itself a member.
            let _ = self.author(circle, content, None);
        }
    }

    /// Passes `circle` on if `user` was its owner, and closes it if they were its last member.
    fn after_removal(&mut self, circle: StreamId, user: PublicKey, role: Option<Role>) {
        if role == Some(Role::Owner) {
            self.name_heir(circle);
        }
        let held = &self.group.streams[&circle];
        if held.state().roster.is_empty() && held.state().settings.format > FORMAT_1 {
            self.close(circle, user);
        }
    }

    fn close(&mut self, circle: StreamId, user: PublicKey) {
        let time = self.group.streams[&circle].tip().time().max(self.time);
        let content = Content::Close(Closing { user, time });
        self.author(circle, content, None).expect("nobody else is in it");
    }

    /// Only members of the group are in circles. Nothing here depends on a circle that the author
    /// is not in, and what is let through gets the same answer from an absent circle as from a
    /// hidden one.
    fn check_circle_entry(&self, stream: StreamId, entry: &Entry) -> Result<(), Refusal> {
        let inside = self.group.streams.get(&stream).is_some_and(|circle| {
            circle.state().roster.contains(&entry.author) && !self.group.is_dormant(circle)
        });
        let joining =
            matches!(entry.content, Content::Join { .. } | Content::Accept | Content::Decline);
        if !inside && !self.group.has_member(&entry.author) {
            return Err(if joining { Refusal::InviteInvalid } else { Refusal::NoAccess });
        }
        if let Some(wide) = self.group.group_wide().map(|it| it.state()) {
            let role = || wide.roster.get(&entry.author).map(|member| member.role);
            wide.check_timeout(&entry.author, &entry.content, self.time)?;
            wide.settings.rules.allow_in_circle(&entry.content, role)?;
        }
        let needs_offer = match entry.content {
            Content::Accept => self.rules.has(Rule::OffersEndWithStays),
            Content::Decline => self.rules.has(Rule::StandingDeclines),
            _ => false,
        };
        match entry.content {
            Content::Create { .. } | Content::Join { .. } | Content::Accept
                if !inside && !self.group.circles.has_room(entry.author, self.time) =>
            {
                Err(Refusal::TooLarge)
            }
            _ if needs_offer
                && !inside
                && self.group.standing_offer(stream, &entry.author, self.time).is_none() =>
            {
                Err(Refusal::InviteInvalid)
            }
            Content::Add { user } | Content::Offer { user }
                if inside && self.group.member(&user).is_none() =>
            {
                Err(Refusal::NoSuchTarget)
            }
            _ => Ok(()),
        }
    }

    /// The chain with the record that `entry` carries, if its author is the owner.
    fn chain_after(&self, entry: &Entry) -> Result<Option<guildhall_protocol::Chain>, Refusal> {
        let tenure = &self.group.tenure;
        let Content::PassOwnership { record: Some(change), .. } = &entry.content else {
            return Ok(None);
        };
        if entry.author != tenure.chain.owner() {
            return Ok(None);
        }
        if tenure.outgoing().is_some() {
            return Err(Refusal::HandoffUnderWay);
        }
        if self.rules.has(Rule::OwnersPhrase) && self.group.awaits_recovery_key() {
            return Err(Refusal::NeedsPhrase);
        }
        let record = Record::owner(change.clone(), &tenure.key);
        (*tenure.chain).clone().appended(&[record]).map(Some).or(Err(Refusal::StaleChain))
    }

    /// Commits an entry of the tenure's own.
    pub fn author(
        &mut self,
        stream: StreamId,
        content: Content,
        cited: Option<Facts>,
    ) -> Result<Header, Refusal> {
        self.jump(stream);
        self.author_at_once(stream, content, cited)
    }

    /// The same, with no jump before it.
    pub fn author_at_once(
        &mut self,
        stream: StreamId,
        content: Content,
        cited: Option<Facts>,
    ) -> Result<Header, Refusal> {
        let held = self.group.streams.get(&stream).ok_or(Refusal::NoAccess)?;
        let mut draft = held.draft(&self.group.tenure.key, self.salt, self.time, content);
        if matches!(draft.content, Content::Missing { .. }) && self.rules.has(Rule::NamesGoSingly) {
            draft.version = guildhall_protocol::FORMAT_4;
        }
        self.sign_and_commit(stream, draft, cited)
    }

    pub fn sign_and_commit(
        &mut self,
        stream: StreamId,
        draft: Entry,
        cited: Option<Facts>,
    ) -> Result<Header, Refusal> {
        let group = self.group.id().group;
        self.changes.authored_bytes += slot_bytes(&draft.content) + VERSION_BYTES;
        let entry = draft.signed(&self.group.tenure.key, group, stream);
        let hashes = entry.hashes(group, stream);
        self.commit(Write { addressed: Addressed { stream, entry }, hashes, cited })
    }

    /// Follows each commit.
    fn note_run(&mut self) {
        let process = process_of(&self.salt);
        if self.rules.has(Rule::Ancestry) && self.group.tenure.ancestry.is_new(process) {
            let before = self.group.commits() - 1;
            Arc::make_mut(&mut self.group.tenure).ancestry.begin_run(process, before);
        }
    }

    fn commit(&mut self, write: Write) -> Result<Header, Refusal> {
        if self.rules.has(Rule::LinksSpentTogether)
            && self.group.is_spent(&write.addressed, self.time, self.rules)
            || self.group.is_stopped(&write.addressed, self.time)
        {
            return Err(Refusal::InviteInvalid);
        }
        let pass = self.group.pass_part_of(&write.addressed);
        let pass = pass.filter(|_| self.rules.has(Rule::PassesSpentTogether));
        pass.map_or(Ok(()), |it| it.check(self.group))?;
        if self.rules.has(Rule::PurgesAreChecked) {
            self.group.check_allowance(&write, self.time)?;
            self.group.check_purge(&write, self.rules)?;
        }
        self.check_erasure(&write)?;
        let mut marks = self.check_removal(&write.addressed)?;
        marks.extend(self.check_timeout(&write.addressed)?);
        marks.extend(self.check_counted_purge(&write)?);
        self.jump_for(&write);
        let change_of_link = self
            .rules
            .has(Rule::TiedInvites)
            .then(|| self.group.change_of_link(&write.addressed, self.rules));
        let change_of_first = self
            .rules
            .has(Rule::LinksStopTogether)
            .then(|| self.group.change_of_first(&write.addressed));
        let slows_returns = self.rules.has(Rule::SlowReturns);
        let Write { addressed: Addressed { stream: id, entry }, hashes, cited } = write;
        let (tenure, change) = (&self.group.tenure, RosterChange::of(&entry));
        // Also one who enters the group may have a tail here, opened through a replica that is ahead.
        let admitted = entry.admits();
        let is_profile = entry.content.changes_profile();
        let mover = entry
            .admits()
            .or(entry.ends_reads())
            .or(is_profile.then_some(entry.author))
            .or(entry.rehomes());
        let mover = mover.filter(|_| id == tenure.id.group.stream());
        let home_of_mover = |group: &Group| group.member(&mover?)?.profile.home;
        let is_newcomer = entry.admits().is_some();
        // Only a standing offer counts, or what a hidden circle does about a user would reach their home.
        let time = self.time;
        let offer = |group: &Group| group.standing_offer(id, &change?.user, time);
        let former_offer = offer(self.group);
        // The fold refuses to admit a member.
        let former_home = if is_newcomer { None } else { home_of_mover(self.group) };
        let basis = self.group.basis_of(id);
        let commit = |stream: &mut Stream| {
            if slows_returns {
                stream.meter_return(&tenure.chain, &entry, self.time)?;
            }
            stream.commit_under((&tenure.chain, basis.as_deref()), entry, &hashes, self.time, cited)
        };
        let header = match self.group.streams.get_mut(&id) {
            Some(stream) => commit(Arc::make_mut(stream))?,
            None => {
                // An absent stream is an empty one, and the fold refuses all but its creation.
                let mut stream =
                    Stream::new(tenure.space(id), tenure.id.group, id, tenure.id.number);
                let header = commit(&mut stream)?;
                self.group.streams.insert(id, Arc::new(stream));
                header
            }
        };
        if id == self.group.id().group.stream() && self.rules.has(Rule::PastsEndWithCuts) {
            self.group.forget_past();
        }
        self.keep_marks(marks);
        if let Some(pass) = pass {
            pass.note_use(self.group);
        }
        self.note_run();
        if let Some(change) = change_of_link.flatten() {
            self.group.change_link(change, self.rules);
        }
        if let Some(change) = change_of_first.flatten() {
            change.apply(self.group);
        }
        let (tenure, home) = (self.group.id(), home_of_mover(self.group));
        self.group.homes.moved(former_home, home);
        self.changes.streams.insert((tenure, id));
        *self.erasures += u64::from(header.class == Class::Purge);
        if let Some(change) = change {
            self.group.index(id, change);
        }
        let offered = change.filter(|_| offer(self.group) != former_offer).map(|it| it.user);
        let is_made = |_: &_| offer(self.group).is_some();
        self.changes.offered.extend(offered.filter(is_made).map(|user| (tenure, user)));
        if let Some(user) = admitted.or(offered) {
            self.changes.readers.push((tenure, user));
        }
        Ok(header)
    }
}
