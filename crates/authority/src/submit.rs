//! Takes entries from a request to the log, and their outcomes back.

use std::iter::repeat_n;

use guildhall_machine::history::{ReadError, Reader};
use guildhall_machine::{Finality, LeaveMark, Sender, Write, Written, removes};
use guildhall_protocol::{
    Addressed, Claim, Class, Content, Entry, Facts, Frame, Hash, PublicKey, Refusal, Role,
    StreamId, Submit, Tagged, Verdict,
};
use guildhall_replica::{
    Answer, Load, Retraction, Ticket, Writer, check_supported, one, parts_of_text,
};

use crate::{ConfirmedCut, Cut, LocalTenure};

/// A removal from the group also commits in each of the member's circles, so one command carries
/// only this many. Going by their real number of circles would show it.
const REMOVALS_MAX: usize = 4;

/// Entries with their hashes, and whether each one's signatures hold.
pub struct CheckedWrites(Vec<(Write, bool)>);

impl LocalTenure {
    /// `home` is the one that passed it on.
    pub async fn submit(mut self, submit: Submit, home: Option<PublicKey>) -> Answer {
        check_supported(submit.is_supported())?;
        (self.proof, self.relay) = (submit.proof.clone().map(Into::into), home);
        let turn = self.turn_to_check(&submit.entries, home).await?;
        let admission = &self.replica().admission;
        let cut = self.recent().await?;
        let submit = submit.opened(&cut.group.tenure.key);
        self.check_room(&cut, submit.entries.iter())?;
        drop(cut);
        let _ticket = admission.admit(vec![Load::Replica; submit.entries.len()])?;
        let digest = submit.digest();
        let streams: Vec<StreamId> =
            submit.entries.iter().map(|addressed| addressed.stream).collect();
        let by_authority =
            Vec::from_iter(submit.entries.iter().map(|it| it.entry.content.is_by_authority()));
        let declines =
            Vec::from_iter(submit.entries.iter().map(|it| it.entry.content == Content::Decline));
        let (checked, _) = self.check_signatures(submit.entries, Vec::new()).await;
        drop(turn);
        // Entries count against their streams only from here, so forgeries that wait fill none.
        let cut = self.recent().await?;
        self.check_room(&cut, checked.0.iter().map(|(write, _)| &write.addressed))?;
        let _counted = admission.force(streams.iter().copied().map(Load::Entries).collect());
        let (cut, mut written) = self.commit(cut, checked).await?;
        // Nobody submits an authority's entry, so it has no retry. It can follow the closing of its
        // circle, and a receipt for it would then show a commit that is rightly erased.
        for (written, by_authority) in written.iter_mut().zip(by_authority) {
            if by_authority && matches!(written, Written::Earlier(_)) {
                *written = Written::Refused(Refusal::NoAccess);
            }
        }
        let group = cut.group.clone();
        let verdicts = self.shard().state.read(move |archive, reach| {
            // Retries in one stream share the blocks that were read for them.
            let mut last = None;
            let verdict = |(written, id): (&Written, &StreamId)| match *written {
                Written::New(header) => Ok(Verdict::Committed(header)),
                Written::Refused(refusal) => Ok(Verdict::Refused(refusal)),
                Written::Earlier(position) => {
                    let stream = group.streams.get(id).ok_or(ReadError::Stale)?;
                    last.take_if(|(last, _)| last != id);
                    let (_, reader) =
                        last.get_or_insert_with(|| (*id, Reader::new(stream, archive, reach)));
                    reader.header(position).map(Verdict::Committed)
                }
            };
            written.iter().zip(&streams).map(verdict).collect()
        });
        let mut verdicts: Vec<Verdict> = verdicts.await?;
        for (verdict, is_decline) in verdicts.iter_mut().zip(declines) {
            if is_decline && let Verdict::Committed(header) = verdict {
                *header = header.blanked();
            }
        }
        verdicts.extend(offsets(&cut, &verdicts));
        let statement = cut.sign(Some(digest), Vec::new(), verdicts);
        Ok(one(self.stapled(Frame::Verdicts(statement).to_bytes())))
    }

    /// A stream that is at its limit refuses only its own members, on their own fresh signature.
    /// Anyone else could learn from the refusal that it exists and is busy.
    fn check_room<'a>(
        &self,
        cut: &Cut,
        entries: impl Iterator<Item = &'a Addressed>,
    ) -> Answer<()> {
        let entries = Vec::from_iter(entries);
        let (admission, group) = (&self.replica().admission, self.id.group);
        let loads: Vec<Load> =
            entries.iter().map(|addressed| Load::Entries(addressed.stream)).collect();
        let may_know = |&index: &usize| {
            let Addressed { stream, entry } = entries[index];
            *stream == group.stream()
                || entry.check_form(cut.time).is_ok() && cut.grant(entry.author, *stream).is_some()
        };
        if let Some(index) = admission.full(&loads).into_iter().find(may_know) {
            let Addressed { stream, entry } = entries[index];
            let hashes = entry.hashes(group, *stream);
            // A former member may hold entries that are committed and still fresh.
            let is_new = || cut.group.streams[stream].position_of(entry, &hashes).is_none();
            if *stream == group.stream() || is_new() && entry.is_authentic(group, *stream) {
                return Err(admission.refuse(loads[index]));
            }
        }
        Ok(())
    }

    /// Checks `entries`, and the request's own `claims` in the same batch.
    pub async fn check_signatures(
        &self,
        entries: Vec<Addressed>,
        mut claims: Vec<Claim>,
    ) -> (CheckedWrites, bool) {
        let group = self.id.group;
        let request = ..claims.len();
        let hash = |addressed: Addressed| {
            let hashes = addressed.entry.hashes(group, addressed.stream);
            let first = claims.len();
            claims.extend(addressed.entry.claims(group, addressed.stream, &hashes));
            (Write { addressed, hashes, cited: None }, first..claims.len())
        };
        let writes: Vec<_> = entries.into_iter().map(hash).collect();
        let holds = self.replica().signatures.check(group, claims).await;
        let writes =
            writes.into_iter().map(|(write, own)| (write, holds[own].iter().all(|&holds| holds)));
        (CheckedWrites(writes.collect()), !holds[request].contains(&false))
    }

    /// The outcome of each entry, and a current cut that shows them all.
    pub async fn commit(
        &self,
        mut recent: Cut,
        CheckedWrites(checked): CheckedWrites,
    ) -> Answer<(ConfirmedCut, Vec<Written>)> {
        for (Write { addressed, .. }, _) in checked.iter().filter(|(_, authentic)| *authentic) {
            let entry = &addressed.entry;
            self.pull_keys(&recent, entry.author, self.relay).await?;
            self.heed(&recent, (entry.author, entry.annex.signer.certificate()), None).await?;
            self.check_entrance(&recent, addressed)?;
            self.check_named_home(&recent, addressed).await?;
        }
        let unheard = |cut: &Cut| {
            let outcome = |(write, authentic): &(Write, bool)| {
                prejudge(cut, write, *authentic).or_else(|| judge_stranger(cut, write))
            };
            checked.iter().map(outcome).collect::<Option<Vec<_>>>()
        };
        // Keys cost nothing, so a request from strangers alone must not cost a write to disk.
        if unheard(&recent).is_some()
            && checked.iter().any(|(write, _)| judge_stranger(&recent, write).is_some())
        {
            let cut = self.current().await?;
            if let Some(outcomes) = unheard(&cut) {
                return Ok((cut, outcomes));
            }
        }
        // A join is small and counts against no quota.
        let counted = checked.iter().filter(|(write, authentic)| {
            *authentic && !matches!(write.addressed.entry.content, Content::Join { .. })
        });
        let counted = Vec::from_iter(counted.map(|(write, _)| write.hashes.entry));
        let is_counted = !counted.is_empty();
        let _under_way = self.authority.under_way.enter(counted).await;
        if is_counted {
            recent = self.recent().await?;
        }
        // Each entry's outcome, or else its place among `writes`.
        let (mut known, mut writes) = (Vec::new(), Vec::<Write>::new());
        for (write, authentic) in checked {
            known.push(prejudge(&recent, &write, authentic).ok_or_else(|| {
                let name = |it: &Write| (it.hashes.entry, it.addressed.stream);
                writes.iter().position(|it| name(it) == name(&write)).unwrap_or_else(|| {
                    writes.push(write);
                    writes.len() - 1
                })
            }));
        }
        let retractions = self.cite(&mut writes).await?;
        self.weigh_erasures(&mut writes).await?;
        let _quotas =
            self.replica().book_quotas((&recent.group, recent.time), &writes, &retractions)?;
        let _held = self.hold_texts(&writes)?;
        let additions = writes.iter().filter(|it| !removes(&it.addressed.entry.content));
        self.replica().admission.admit_additions(additions.count())?;
        let _memory =
            self.replica().memory.book_writes((&recent.group, recent.time), &writes).await?;
        let _booking = self.replica().space.book_writes(&recent.group, &writes).await?;
        // A cut that waits for the log keeps all that changes meanwhile from being freed and reused.
        drop(recent);
        let mut written = Vec::with_capacity(writes.len());
        let entering = Vec::from_iter(writes.iter().filter_map(|write| {
            let entry = Some(&write.addressed.entry).filter(|it| it.admits() == Some(it.author))?;
            Some((entry.author, entry.annex.signer.certificate()?.clone()))
        }));
        let cut = loop {
            let rest = writes.split_off(command_end(self.id.group.stream(), &writes));
            let (cut, some) = self.write(std::mem::replace(&mut writes, rest)).await?;
            written.extend(some);
            if writes.is_empty() {
                break cut;
            }
        };
        let outcomes =
            Vec::from_iter(known.into_iter().map(|it| it.unwrap_or_else(|at| written[at])));
        for (user, certificate) in &entering {
            // The entries stand. If this fails, the user's next request does it.
            _ = Box::pin(self.note_replacement(&cut, *user, certificate)).await;
        }
        Ok((cut, outcomes))
    }

    /// Counts long `writes` until the log has taken them. What it has taken must be stored first.
    fn hold_texts(&self, writes: &[Write]) -> Answer<Ticket> {
        let (group, admission, mut loads) = (self.id.group, &self.replica().admission, Vec::new());
        for (is_circle, load) in
            [(false, Load::GroupWrites(group)), (true, Load::CircleWrites(group))]
        {
            let (writer, sent) =
                (Writer { group, is_circle }, writes.iter().map(|it| &it.addressed));
            let parts = parts_of_text(sent.filter(|it| Writer::of(group, it.stream) == writer));
            if parts > 0 && self.shard().state.is_behind_with(writer) {
                return Err(admission.refuse(Load::Unsaved));
            }
            loads.extend(repeat_n(load, parts));
        }
        admission.admit(loads)
    }

    /// Reads the slots that retractions and purges cite, if their authors are in those streams.
    /// It says of each write whether it retracts one of its author's.
    async fn cite(&self, writes: &mut [Write]) -> Answer<Vec<Option<Retraction>>> {
        let (mut current, mut retractions) = (None, vec![None; writes.len()]);
        for (write, retraction) in writes.iter_mut().zip(&mut retractions) {
            let Addressed { stream, entry } = &write.addressed;
            let Some(position) = entry.content.cited() else { continue };
            let cut = match &current {
                Some(cut) => cut,
                None => current.insert(self.current().await?),
            };
            if cut.grant(entry.author, *stream).is_some() {
                let stream = cut.group.streams[stream].clone();
                let index = stream.jumps().index_of(position);
                let ranking = cut.group.basis_of(stream.tip().stream()).unwrap_or(stream.clone());
                let role = ranking.state().roster.get(&entry.author).map(|member| member.role);
                let is_purge = matches!(entry.content, Content::Purge { .. });
                if is_purge && index >= stream.size() {
                    // A purge goes only by the slot's age, and whatever comes there meanwhile is new.
                    write.cited =
                        Some(Facts { class: Class::Message, time: cut.time, author: Hash::ZERO });
                    continue;
                }
                let read = move |archive: &_, reach| {
                    let slot = || Reader::new(&stream, archive, reach).slot(index);
                    (index < stream.size()).then(slot).transpose()
                };
                let slot = match self.shard().state.read(read).await {
                    // An owner's purge needs no slot while they stay the owner, so it also mends damage.
                    Err(_) if is_purge && role == Some(Role::Owner) => None,
                    slot => slot?,
                };
                let Some(slot) = slot else { continue };
                let facts = *write.cited.insert(slot.facts());
                if let Content::Retract { salt_hash, .. } = entry.content
                    && facts.author == Entry::author_hash(entry.author, salt_hash)
                {
                    let takes_text = slot.entry().is_some_and(Entry::is_authors_text);
                    *retraction =
                        Some(Retraction { slot: (write.addressed.stream, index), takes_text });
                }
            }
        }
        Ok(retractions)
    }
}

/// How many of `writes` go in the next command. A user's return is never in that of their removal.
fn command_end(group_wide: StreamId, writes: &[Write]) -> usize {
    let mut removed = Vec::new();
    let is_left = |Write { addressed: Addressed { stream, entry }, .. }: &Write| {
        let returns = entry.admits().is_some_and(|user| removed.contains(&user));
        removed.extend(entry.removes().filter(|_| *stream == group_wide));
        *stream == group_wide && returns || removed.len() > REMOVALS_MAX
    };
    writes.iter().position(is_left).unwrap_or(writes.len())
}

/// The outcome of an entry that need not enter the log, where its text would outlast a purge.
fn prejudge(cut: &Cut, write: &Write, authentic: bool) -> Option<Written> {
    let Addressed { stream, entry } = &write.addressed;
    if !authentic {
        return Some(Written::Refused(Refusal::BadSignature));
    }
    let earlier =
        cut.group.streams.get(stream).and_then(|stream| stream.position_of(entry, &write.hashes));
    let refusal =
        entry.check_form(cut.time).err().filter(|refusal| *refusal != Refusal::DeadlineTooFar);
    let refusal = refusal.or(cut.group.tenure.refusals.find(entry.deadline, write.hashes.entry));
    // Whether an expired entry is still remembered depends on how busy its stream has been since.
    refusal.map(Written::Refused).or(earlier.map(Written::Earlier)).or_else(|| {
        if entry.epoch().is_some_and(|epoch| epoch != cut.group.tenure.chain.epoch()) {
            return Some(Written::Refused(Refusal::StaleChain));
        }
        // The search for a newcomer in the roster waits for memory, and the log checks it anyway.
        let check = || cut.group.check_key(&entry.author, entry.keys()).err();
        entry.admits().is_none().then(check)?.map(Written::Refused)
    })
}

/// The refusal that the log would give an author who is outside the group and has no way in.
fn judge_stranger(cut: &Cut, write: &Write) -> Option<Written> {
    let form = write.addressed.entry.check_form(cut.time);
    // The invite first, since the search for a newcomer in the roster waits for memory.
    if cut.is_invited(&write.addressed) || cut.group.member(&write.addressed.entry.author).is_some()
    {
        return None;
    }
    match cut.group.leave_mark(&write.addressed, cut.time) {
        LeaveMark::Needless => {}
        LeaveMark::Needed => return None,
        LeaveMark::Unsettled => return Some(Written::Refused(Refusal::Unsettled)),
    }
    let refusal = match Sender::of(cut.group.id().group, &write.addressed).finality(&cut.group) {
        Finality::Kept(..) => return None,
        Finality::Inherent => form.err().unwrap_or(Refusal::InviteInvalid),
        Finality::None => {
            form.err().filter(|&it| it != Refusal::DeadlineTooFar).unwrap_or(Refusal::NotMember)
        }
    };
    Some(Written::Refused(refusal))
}

/// The [`Verdict::Offsets`] that must follow `verdicts`, if any must.
fn offsets(cut: &Cut, verdicts: &[Verdict]) -> Option<Verdict> {
    let offset = |verdict: &Verdict| {
        let Verdict::Committed(header) = verdict else { return None };
        let jumps = cut.group.streams.get(&header.stream).filter(|_| !header.is_blank())?.jumps();
        let position =
            jumps.position(cut.group.tenure.chain.tenure(header.tenure)?, header.position);
        Some(guildhall_protocol::within_loss(position) - header.position)
    };
    let offsets = || verdicts.iter().map(|verdict| offset(verdict).unwrap_or(0));
    offsets().any(|it| it > 0).then(|| Verdict::Offsets(offsets().collect()))
}
