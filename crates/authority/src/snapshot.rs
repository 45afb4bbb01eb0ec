//! Opens, reads and listings: everything that is answered from one cut.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use guildhall_machine::Written;
use guildhall_machine::history::{Archive, Blanks, PAGE_BYTES_MAX, Reach, ReadError};
use guildhall_protocol::limits::{LISTING_ROWS_MAX, SNAPSHOT_PAGES_WEIGHT};
use guildhall_protocol::{
    Ask, Claim, Frame, Hash, Operation, Page, PublicKey, Refusal, Signed, Statement, StreamId,
    StreamSnapshot, TailMode, Verdict, Want, Window,
};
use guildhall_replica::{
    Answer, Load, PAGE_PART_BYTES, Reader, SNAPSHOT_PART_BYTES, bad_request, one,
};
use guildhall_tail::Tail;
use guildhall_trunk::{Down, Held, HeldStream, Thin};

use crate::LocalTenure;
use crate::access::Grant;

/// A snapshot's page of a gap stops short at this size. Snapshots take the live lane, where later
/// answers wait behind them, so the rest is left to reads, which take another. A first screen is not
/// cut so short, since its reader waits for all of it.
const GAP_BYTES: usize = 64 << 10;

fn parts(
    grants: &[Grant],
    (wants, page_bytes): (&BTreeMap<StreamId, Want>, usize),
    archive: &Archive,
    reach: Reach,
) -> Result<Vec<StreamSnapshot>, ReadError> {
    let mut left = SNAPSHOT_PAGES_WEIGHT;
    let part = |grant: &Grant| {
        // With no room left, the stream still gets its proof of descent.
        let window = |want: &Want| if left > 0 { want.window } else { Window::NONE };
        let want = wants.get(&grant.stream()).map(|want| Want { window: window(want), ..*want });
        let is_gap = want.is_some_and(|want| want.window.is_forwards());
        let bytes = left.min(page_bytes).min(if is_gap { GAP_BYTES } else { usize::MAX });
        let part = grant.snapshot(archive, reach, want.as_ref(), true, bytes)?;
        left = left.saturating_sub(part.page.as_ref().map_or(0, Page::weight));
        Ok(part)
    };
    grants.iter().map(part).collect()
}

/// A snapshot, without what the home that asked has said that it holds.
fn frame(
    statement: Signed<Statement>,
    (streams, settings): (Vec<StreamSnapshot>, &[Hash]),
    held: Option<&Held>,
    blanks: &Blanks,
) -> Bytes {
    match held {
        Some(held) => {
            Down::Thin(Box::new(Thin::with_blanks(statement, (streams, settings), held, blanks)))
                .to_bytes()
        }
        None => Frame::Snapshot { statement, streams }.to_bytes(),
    }
}

impl LocalTenure {
    /// Join, snapshot and tail. `relay` is the home that passed it on, which carries the tail itself.
    pub async fn open(
        mut self,
        ask: Signed<Ask>,
        relay: Option<PublicKey>,
        mut held: Option<Held>,
    ) -> Answer {
        let Operation::Open(open) = &ask.value.operation else {
            return Err(bad_request("not an open"));
        };
        (self.proof, self.relay) = (open.proof.clone().map(Into::into), relay);
        let (user, admission) = (ask.value.user, &self.replica().admission);

        let _ticket = admission.admit(vec![Load::Replica])?;
        let claims = ask.claims();
        let claim = claims[0];
        let (joins, authentic) = self.check_signatures(open.joins.clone(), claims).await;
        let recent = self.recent().await?;
        self.check_ask(&recent, &ask, claim.digest, authentic).await?;

        let tail = open.modes().filter(|_| relay.is_none());
        let (group, reader) = (self.id.group, Reader { user, relay });
        let streams = 1 + open.channels.len() + recent.group.circles_of(&user).len();
        if tail.is_some() {
            admission.check(&[Load::Tails(user)])?;
            admission.check_tail(group, streams)?;
        }
        let _opening = admission.admit_open(group, streams)?;
        let expected = open.tail.and(relay).map(|home| self.replica().trunks.expect_tail(home));
        let (cut, written) = self.commit(recent, joins).await?;
        self.check_reader(&cut, &ask.value)?;
        cut.check_asker(&ask.value, relay).map_err(|refusal| cut.refuse(claim.digest, refusal))?;

        let grants = cut.grants_with(user, &ask.value.operation.channels());
        #[cfg(feature = "planted")]
        let grants = crate::planted::tear(&self, user, grants).await?;

        // A command that is applied twice finds its own join earlier.
        let has_joined = written.iter().any(|written| !matches!(written, Written::Refused(_)));
        // One that is sure to be large is not even built while there is no room for it.
        if !has_joined
            && grants.iter().map(Grant::state_bytes_min).sum::<usize>() >= SNAPSHOT_PART_BYTES
        {
            admission.check(&Load::of_snapshots(group, reader))?;
        }

        let heads: Vec<_> = grants.iter().map(Grant::head).collect();
        expected.into_iter().for_each(|tail| tail.begins_at(&heads));
        let settings = Vec::from_iter(grants.iter().map(Grant::settings_digest));
        let returns = Vec::from_iter(grants.iter().filter_map(Grant::earlier_stay));
        let returns = (!returns.is_empty()).then_some(Verdict::Returns(returns));
        let wants = open.wants.iter().map(|want| (want.stream, *want)).collect();
        // Reads bring the rest of short screens. The room may fill while a joiner's is being read.
        let wants_short = held.as_ref().is_some_and(|held| held.wants_short);
        let is_crowded = || wants_short || admission.is_crowded(group, reader, has_joined);
        let (grants, wants) = (Arc::new(grants), Arc::new(wants));
        let mut is_short = is_crowded();
        let streams = loop {
            let (grants, wants) = (Arc::clone(&grants), Arc::clone(&wants));
            let page_bytes =
                if is_short { PAGE_PART_BYTES / open.wants.len().max(1) } else { PAGE_BYTES_MAX };
            let streams = self
                .shard()
                .state
                .read_in_turn(self.authority.queues.disk.take(group, 1), move |archive, reach| {
                    parts(&grants, (&wants, page_bytes), archive, reach)
                })
                .await?;
            if is_short || !has_joined || !is_crowded() {
                break streams;
            }
            is_short = true;
        };
        let verdict = |written| match written {
            Written::Refused(refusal) => Verdict::Refused(refusal),
            _ => Verdict::Joined,
        };
        let verdicts =
            written.into_iter().map(verdict).chain(returns).chain(Verdict::on_pages(&streams));
        let statement = cut.sign(Some(claim.digest), heads.clone(), verdicts.collect());
        let (trunks, tenure) = (&self.replica().trunks, (self.id.group, self.id.number));
        if let Some((home, held)) = relay.zip(held.as_mut()) {
            trunks.add_sent(home, tenure, held);
        }
        let joined = has_joined.then(|| statement.clone());
        let frame = frame(statement, (streams, &settings), held.as_ref(), &Blanks::new());
        let frame = self.stapled_unless(frame, held.as_ref().and_then(|held| held.staples));
        // `Busy` would tell a joiner that nothing was done.
        let refuse = |busy| joined.map_or(busy, |it| Frame::Verdicts(it).into());
        let snapshot = one(admission.hold_snapshot(group, reader, frame).map_err(refuse)?);
        metrics::counter!("guildhall_snapshots_total").increment(1);
        if let Some(trunk) = relay.zip(held.and_then(|held| held.trunk))
            && open.tail.is_some()
        {
            trunks.start_early(trunk, tenure, user, heads, open.tail != Some(TailMode::Full));
            return Ok(snapshot);
        }
        let Some(modes) = tail else { return Ok(snapshot) };
        let ticket = match admission.admit_tail(group, user, heads.len()) {
            // The joiner resumes, as after any tail that ends.
            Err(_) if has_joined => return Ok(snapshot),
            ticket => ticket?,
        };
        let (reader, next_hub) = ((user, self.id.number), self.next_hub.clone());
        let tail = Tail::frames(move || self.hub(), next_hub, reader, heads, modes);
        Ok(snapshot.chain(ticket.keep_with(tail)).boxed())
    }

    /// A page or a listing. Runs on the history lane's threads, and may block there.
    pub async fn read(
        self,
        ask: Signed<Ask>,
        relay: Option<PublicKey>,
        held: Option<Held>,
    ) -> Answer {
        let (user, admission) = (ask.value.user, &self.replica().admission);
        let recent = self.recent().await?;
        let _queued = admission.admit(match relay {
            Some(home) => vec![Load::HomePages(home), Load::HomesHistory],
            None => vec![Load::History],
        })?;
        let claims = ask.claims();
        let claim = claims[0];
        self.check_ask(&recent, &ask, claim.digest, Claim::all_hold(&claims)).await?;
        let own = Load::Pages(Reader { user, relay });
        let share = admission.admit(vec![own])?;

        let cut = self.current().await?;
        self.check_reader(&cut, &ask.value)?;
        let grant = |stream| {
            let grant = cut.check_asker(&ask.value, relay);
            let grant = grant.and_then(|()| cut.grant(user, stream).ok_or(Refusal::NoAccess));
            grant.map_err(|refusal| cut.refuse(claim.digest, refusal))
        };
        // A channel's part is followed by that of the group-wide stream, which shows the reader's place.
        let snapshot = |own: &Grant, part, held, blanks: &Blanks| {
            let basis =
                own.stream().is_channel().then(|| grant(self.id.group.stream())).transpose()?;
            let (archive, mut parts) = (&self.shard().state.archive, vec![part]);
            parts.extend(basis.as_ref().map(|it| it.bare(archive)).transpose()?);
            let grants = || [own].into_iter().chain(&basis);
            let (heads, pages) = (grants().map(Grant::head).collect(), Verdict::on_pages(&parts));
            let statement = cut.sign(Some(claim.digest), heads, Vec::from_iter(pages));
            let settings = Vec::from_iter(grants().map(Grant::settings_digest));
            Answer::Ok(frame(statement, (parts, &settings), held, blanks))
        };
        // With no room, each reader has one short page at a time. To refuse them all would let a
        // few who do not read keep the rest from history.
        let has_room = admission.full(&[Load::UnsentPages]).is_empty();
        if !has_room && admission.in_flight(own) > 1 {
            return Err(admission.refuse(Load::UnsentPages));
        }
        let page_bytes = if has_room { PAGE_BYTES_MAX } else { PAGE_PART_BYTES };
        let frame = match ask.value.operation {
            Operation::Read(want) => {
                let (grant, archive) = (grant(want.stream)?, &self.shard().state.archive);
                let runs = held.as_ref().and_then(|held| held.streams.get(&want.stream));
                let (part, blanks) = grant.page(
                    archive,
                    want,
                    page_bytes,
                    runs.map_or(&[], HeldStream::whole_runs),
                )?;
                snapshot(&grant, part, held.as_ref(), &blanks)?
            }
            Operation::Members { want, ref users } => {
                let (grant, archive) = (grant(want.stream)?, &self.shard().state.archive);
                let part = grant.members(archive, (want, users), page_bytes)?;
                snapshot(&grant, part, None, &Blanks::new())?
            }
            Operation::List { stream, map, from, rows } => {
                let (grant, rows) = (grant(stream)?, rows.clamp(1, LISTING_ROWS_MAX));
                let statement = cut.sign(Some(claim.digest), vec![grant.head()], Vec::new());
                grant.listing(statement, map, from, rows).to_bytes()
            }
            Operation::Offers { after } => {
                grant(self.id.group.stream())?;
                let offers = vec![Verdict::Offers(cut.offers(user, after))];
                Frame::Verdicts(cut.sign(Some(claim.digest), Vec::new(), offers)).to_bytes()
            }
            Operation::Seal { stream, tenure, ref shown } => {
                let has_head = shown.as_ref().is_some_and(|it| {
                    it.value.tenure == tenure
                        && it.value.commits().any(|head| head.stream == stream)
                        && guildhall_protocol::verify::check_statement(&cut.group.tenure.chain, it)
                            .is_ok()
                });
                let seal = grant(stream)?.seal(&self.shard().state.archive, tenure, has_head)?;
                let verdicts = vec![Verdict::Seal(seal.map(Box::new))];
                Frame::Verdicts(cut.sign(Some(claim.digest), Vec::new(), verdicts)).to_bytes()
            }
            Operation::Own { stream, from } => {
                let own =
                    vec![Verdict::Own(grant(stream)?.own(&self.shard().state.archive, from)?)];
                Frame::Verdicts(cut.sign(Some(claim.digest), Vec::new(), own)).to_bytes()
            }
            _ => return Err(bad_request("not a read")),
        };
        metrics::counter!("guildhall_pages_total").increment(1);
        let frame = admission.count_page(self.stapled(frame));
        if !has_room {
            // The transport takes a short page whole, so it outlasts its response.
            return Ok(one(share.attach(frame)));
        }
        // The share is held until the response is gone, so a reader who stalls uses up only their own.
        Ok(share.keep_with(one(frame)).boxed())
    }
}
