//! Carries a user's request to their group's authority, wherever that is or goes, and the answer back.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use guildhall_host::Response;
use guildhall_link::decode_frame;
use guildhall_machine::{Known, TenureId};
use guildhall_protocol::limits::WANTED_VOUCHES_MAX;
use guildhall_protocol::{
    Ask, Frame, GroupId, Hash, Lookup, Operation, Problem, PublicKey, Relayed, Request, Signed,
    Submit, Wanted,
};
use guildhall_serving::{Answer, Load, Reader, Reply, Ticket, bad_request, one, parts_of_text};
use guildhall_tail::Tail;
use guildhall_trunk::{Class, Held, JOINS_LOG, Passed, Up, joiner};
use tokio::time::Instant;
use tracing::debug;

use crate::Home;
use crate::caller::OwnAsk;
use crate::upstream::{Upstream, unless_busy};
use crate::upstreams::Answered;

/// A request that is known to be for this home.
#[derive(Clone)]
enum Carried {
    Ask(OwnAsk),
    Submit(Submit),
}

impl Carried {
    fn passed(&self, wanted: &Wanted) -> Arc<Passed> {
        let request = match self {
            Self::Ask(ask) => Request::Ask(ask.as_ask().clone()),
            Self::Submit(submit) => Request::Submit(submit.clone()),
        };
        Arc::new(Passed { request, wanted: wanted.clone() })
    }

    fn entries(&self) -> &[guildhall_protocol::Addressed] {
        match self {
            Self::Submit(submit) => &submit.entries,
            Self::Ask(ask) => match &ask.as_ask().value.operation {
                Operation::Open(open) => &open.joins,
                _ => &[],
            },
        }
    }

    fn is_join(&self) -> bool {
        matches!(self, Self::Ask(ask) if joiner(&ask.as_ask().value).is_some())
    }

    /// The end of its tenure is the answer to an order, which is carried no further.
    fn is_order(&self) -> bool {
        matches!(self, Self::Ask(ask) if matches!(ask.as_ask().value.operation, Operation::HandOff { .. }))
    }
}

impl Home {
    /// The answer. What the user lacks of the chain goes `ahead` of it, before each wait on another
    /// server: a user who gives up on this home must not turn to a former authority.
    pub async fn carry(
        self: Arc<Self>,
        lookup: Signed<Lookup>,
        request: (Relayed, Wanted),
        deadline: Instant,
        ahead: impl Fn(Frame) + Sync,
    ) -> Answer {
        let (mut former, began) = (None, Instant::now());
        let joiner =
            if let Relayed::Ask { ask, .. } = &request.0 { joiner(&ask.value) } else { None };
        let is_return = matches!(&request.0, Relayed::Ask { ask, .. }
            if matches!(&ask.value.operation, Operation::Open(open) if open.joins.is_empty()));
        let group = lookup.value.group;
        let answer = self.clone().carry_on(lookup, request, (deadline, &ahead), &mut former).await;
        if let Some(word) = answer.is_err().then(|| self.overload(group)).flatten() {
            ahead(Frame::Status(guildhall_protocol::Status::Overloaded(word)));
        }
        let has_moved = former.is_some();
        if let Some(user) = joiner {
            debug!(target: JOINS_LOG, %user, has_moved, ms = began.elapsed().as_millis(), "carried");
        }
        match answer {
            Err(Reply(frame)) if has_moved && !is_return => Err(Reply(unless_busy(frame)?)),
            answer => answer,
        }
    }

    /// Sets `former` to the server of a tenure that may have carried the request out, and is over.
    async fn carry_on(
        self: Arc<Self>,
        lookup: Signed<Lookup>,
        (request, mut wanted): (Relayed, Wanted),
        (deadline, ahead): (Instant, impl Fn(Frame) + Sync),
        former: &mut Option<PublicKey>,
    ) -> Answer {
        let request = match request {
            Relayed::Submit(submit) => Carried::Submit(submit),
            Relayed::Ask { ask, secret } => {
                Carried::Ask(OwnAsk::new(ask, &secret, self.base.server())?)
            }
        };
        let Lookup { group, known: mut had, tenure: mut least, mut last, .. } = lookup.value;
        self.check_entering(group, request.entries())?;
        let (mut user, mut failure) = (None, Reply::from(Problem::UnknownGroup));
        // Each round asks a later tenure than the last, so the chain's length bounds them.
        loop {
            // A chain with no card yet is sent again once it leads somewhere.
            if self.leading_somewhere(&lookup.value, least).is_none()
                && let Some(known) = self.base.directory.known(group)
                // A user who is on a branch that has lost may be in a later tenure than the winner.
                && (known.tenure().number >= least || known.rival_loss > 0)
                && let had = known.chain.shared_with(had, last)
                && known.chain.records().len() > had as usize
            {
                ahead(Frame::Chain(self.base.chain_part(&known, had)));
            }
            let Some(known) = Box::pin(self.find(&lookup, least)).await? else {
                return Err(failure);
            };
            had = known.chain.shared_with(had, last);
            if known.chain.records().len() > had as usize
                || self.has_other_addresses(&lookup.value, &known)
            {
                ahead(Frame::Chain(self.base.chain_part(&known, had)));
                (had, last) = (known.chain.records().len() as u32, Some(known.chain.last()));
            }
            let id = known.tenure();
            let is_own = known.chain.current().server == self.base.server();
            // A user whose home has become the authority needs the word of the server before it, and
            // could not have known to ask for that.
            if let Some(former) = former.filter(|it| is_own && !wanted.witnesses.contains(it))
                && wanted.witnesses.len() < WANTED_VOUCHES_MAX
            {
                wanted.witnesses.push(former);
            }
            let answer = if let Some(local) = self.local.as_ref().filter(|_| is_own) {
                match request.clone() {
                    Carried::Ask(ask) => {
                        let next_hub = self.upstreams.next_hub(group, known.chain.current().record);
                        local.ask(id, (ask.into_ask(), wanted.clone()), next_hub).await
                    }
                    Carried::Submit(submit) => local.submit(id, submit, wanted.clone()).await,
                }
            } else {
                let user = match user {
                    Some(user) => user,
                    None => *user.insert(self.user_of(&request).await?),
                };
                let _held = self.hold_write(&lookup, &request).await?;
                let upstream = match is_own {
                    true => self.upstreams.for_group(group, &self.base.directory.card()),
                    false => self.trunk_shares.trunk_for(
                        user,
                        group,
                        known.card.as_ref().ok_or(Problem::UnknownGroup)?,
                    )?,
                };
                let (tenure, passed) =
                    ((id, known.chain.current().record), request.passed(&wanted));
                tokio::select! {
                    biased;
                    answer = self.forward(tenure, &upstream, (user, Some(deadline)), passed) => answer,
                    never = self.tell_of_outage(&upstream, &ahead) => match never {},
                    () = self.until_found(&lookup, id, &upstream) => Err(Problem::UnknownGroup.into()),
                    // Its own redirect may stand behind the seals of every home's streams.
                    () = self.until_moved(&lookup.value, id), if request.is_join() => {
                        Err(Problem::UnknownGroup.into())
                    }
                }
            };
            match answer {
                Err(reply) if is_elsewhere(&reply.0) && !request.is_order() => {
                    *former = Some(known.chain.current().server);
                    if let Ok(Frame::Chain(part)) = decode_frame(&reply.0) {
                        self.base
                            .directory
                            .hear(known.chain.current().server, group, &part)
                            .await?;
                    }
                    (least, failure) = (id.number + 1, reply);
                }
                answer => return answer,
            }
        }
    }

    /// Whether the user takes the authority to be elsewhere. No answer would tell them.
    fn has_other_addresses(&self, lookup: &Lookup, known: &Known) -> bool {
        let server = known.chain.current().server;
        let own = (server == self.base.server()).then(|| self.base.directory.card().value.hint);
        let Some(present) = own.as_ref().or(known.hint()) else { return false };
        // A user's card comes first, and is what they call.
        let theirs = lookup.hints.iter().find(|hint| hint.server == server);
        theirs.is_some_and(|hint| hint.addresses != present.addresses)
    }

    /// Whose turn the request takes, if it comes from users of this home.
    async fn user_of(&self, request: &Carried) -> Answer<PublicKey> {
        match request {
            Carried::Ask(ask) => Ok(self.caller_of_ask(ask).await?.user()),
            Carried::Submit(Submit { entries, .. }) => {
                let mut authors = entries.iter().map(|addressed| addressed.entry.author);
                self.check_registered(authors.clone()).await?;
                Ok(authors.next().ok_or(Problem::NotRegistered)?)
            }
        }
    }

    /// Counts a large write for whoever signed `lookup`. Its entries could be anybody's, sent again.
    async fn hold_write(
        &self,
        lookup: &Signed<Lookup>,
        request: &Carried,
    ) -> Answer<Option<Ticket>> {
        let Carried::Submit(submit) = request else { return Ok(None) };
        let parts @ 1.. = parts_of_text(submit.entries.iter()) else { return Ok(None) };
        let user = Box::pin(self.caller_of_lookup(lookup)).await?.user();
        self.base.serving.admission.admit(vec![Load::CarriedWrites(user); parts]).map(Some)
    }

    /// At a front: answers a user who has called this server as a group's authority. It needs no
    /// account, but its signature is checked here too, since it uses up the user's shares.
    pub async fn carry_direct(self: &Arc<Self>, ask: Signed<Ask>, wanted: Wanted) -> Answer {
        let Ask { group, tenure: number, record: Some(record), via: None, user, .. } = ask.value
        else {
            return Err(bad_request(
                "a direct ask names the record that began its tenure, and no home",
            ));
        };
        self.check_signature(group, &ask).await?;
        let upstream = self.upstreams.for_group(group, &self.base.directory.card());
        let passed = Arc::new(Passed { request: Request::Ask(ask), wanted });
        let id = TenureId { group, number };
        let mut frames = self.forward((id, record), &upstream, (user, None), passed).await?;
        Ok(stream::iter(frames.next().await).chain(self.clone().until_gone(id, frames)).boxed())
    }

    /// Ends a direct `tail` with the chain once the group has left this server, which is not its reader's
    /// home, and may not reach the next.
    fn until_gone(self: Arc<Self>, id: TenureId, tail: Response) -> impl Stream<Item = Bytes> {
        let gone = async move {
            let mut notices = self.base.directory.notices();
            loop {
                if let Some(known) = self.base.directory.known(id.group)
                    && let Some(had) = known.records_of_past(id)
                    && known.chain.current().server != self.base.server()
                {
                    return Frame::Chain(self.base.chain_part(&known, had)).to_bytes();
                }
                let _ = notices.recv().await;
            }
        };
        stream::unfold(Some((tail, gone.boxed())), async |open| {
            let (mut tail, mut gone) = open?;
            tokio::select! {
                biased;
                frame = tail.next() => Some((frame?, Some((tail, gone)))),
                chain = &mut gone => Some((chain, None)),
            }
        })
    }

    /// Has the tenure `id`, which `record` began, answer a request.
    async fn forward(
        self: &Arc<Self>,
        (id, record): (TenureId, Hash),
        upstream: &Arc<Upstream>,
        (user, deadline): (PublicKey, Option<Instant>),
        passed: Arc<Passed>,
    ) -> Answer {
        let unless_end = |answer: Answered| {
            let frame = &answer.frame;
            let is_end = Frame::is_chain(frame) || Frame::problem(frame).is_some();
            let version = self.base.serving.versions.check_answer(upstream.authority(), frame);
            if version.is_err() || is_end { Err(Reply(answer.frame)) } else { Ok(answer) }
        };
        let pass = async |class, held| {
            let time_left = deadline.map(|it| it.duration_since(Instant::now()).as_millis() as u32);
            let is_named = passed.request.names_home(self.base.server());
            let up = Up::Pass {
                tenure: id.number,
                record: Some(record),
                time_left_ms: time_left.unwrap_or(u32::MAX),
                request: passed.clone(),
                held,
                opening: None,
                card: is_named.then(|| Box::new(self.base.directory.card())),
                more: Vec::new(),
            };
            unless_end(self.upstreams.call(upstream, class, &up).await?)
        };
        let respond = |answer: Answered| one(answer.frame);
        if let Some(deadline) = deadline
            && passed.is_check((id.group, id.number), self.base.server())
        {
            let to = ((id, record), upstream);
            let frame = self.checks.pass(to, (user, deadline), passed.clone()).await?;
            return unless_end(frame.into()).map(respond);
        }
        let Request::Ask(Signed { value: ask, .. }) = &passed.request else {
            return pass(Class::Write(user), None).await.map(respond);
        };
        match &ask.operation {
            Operation::Open(open) => {
                let (admission, reader) =
                    (&self.base.serving.admission, Reader { user, relay: None });
                let streams = open.wants.len().max(1 + open.channels.len());
                if open.tail.is_some() {
                    admission.check(&[Load::Tails(user)])?;
                    // Not `Busy`, which would keep the user from a process that has room.
                    admission.check_tail(id.group, streams).or(Err(Problem::Unavailable))?;
                }
                let _opening = admission.admit_open(id.group, streams)?;
                let is_join = !open.joins.is_empty();
                let class = if is_join { Class::Join } else { Class::Resume };
                let wants_short = admission.is_crowded(id.group, reader, is_join);
                let held = wants_short.then(|| Held { wants_short, ..Held::default() });
                let Answered { frame, heads } = pass(class(user), held).await?;
                // Not `Busy`, which would keep the user from going direct.
                let answer = admission
                    .hold_snapshot(id.group, reader, frame.clone())
                    .map_err(|_| joined_alone(&frame).unwrap_or(Problem::Unavailable.into()))?;
                let upstreams = self.upstreams.clone();
                // The snapshot is this tenure's grant of each stream, from its head on.
                let Some((modes, heads)) = open.modes().zip(heads) else { return Ok(one(answer)) };
                let ticket = match admission.admit_tail(id.group, user, heads.len()) {
                    // The joiner resumes, as after any tail that ends.
                    Err(_) if is_join => return Ok(one(answer)),
                    ticket => ticket.or(Err(Problem::Unavailable))?,
                };
                let tail = Tail::frames(
                    move || upstreams.hub(id.group),
                    None,
                    (user, id.number),
                    heads,
                    modes,
                );
                let tail = self.clone().unless_branch_is_left((id.group, record), tail);
                Ok(one(answer).chain(ticket.keep_with(tail)).boxed())
            }
            Operation::Heads
            | Operation::Check { .. }
            | Operation::Homes
            | Operation::Preview(_) => pass(Class::Check(user), None).await.map(respond),
            Operation::Withdraw(_) => pass(Class::Write(user), None).await.map(respond),
            Operation::HandOff { .. } => pass(Class::Control, None).await.map(respond),
            Operation::Read(_)
            | Operation::Members { .. }
            | Operation::List { .. }
            | Operation::Offers { .. }
            | Operation::Own { .. }
            | Operation::Later(_)
            | Operation::Seal { .. } => {
                let page = pass(Class::History(user), None).await?.frame;
                // Not `Busy`, which would keep the user from going direct.
                Ok(one(self
                    .base
                    .serving
                    .admission
                    .hold_page(user, page)
                    .or(Err(Problem::Unavailable))?))
            }
        }
    }

    /// A change of branch ends the tails that have begun. One that begins later, from a snapshot
    /// made under `record`, would take it for the word of the new branch's tenure of that number.
    fn unless_branch_is_left(
        self: Arc<Self>,
        (group, record): (GroupId, Hash),
        tail: Response,
    ) -> impl Stream<Item = Bytes> {
        let checked = move |(first, rest): (Option<Bytes>, Response)| match self
            .upstreams
            .is_on_branch(group, record)
        {
            true => stream::iter(first).chain(rest).left_stream(),
            false => one(Frame::Renew.to_bytes()).right_stream(),
        };
        tail.into_future().map(checked).flatten_stream()
    }
}

/// Whether an answer says that the tenure which was asked does not serve the group.
fn is_elsewhere(answer: &[u8]) -> bool {
    Frame::is_chain(answer)
        || matches!(Frame::problem(answer), Some(Problem::UnknownGroup | Problem::Stopped))
}

/// What a joiner is told in place of a `snapshot` that has no room, if it shows that they are in.
fn joined_alone(snapshot: &[u8]) -> Option<Reply> {
    let statement = decode_frame(snapshot).ok()?.statement()?.clone();
    statement.value.has_joined().then(|| Frame::Verdicts(statement).into())
}
