//! Where an answer came from, and the rest of its reply.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{OptionFuture, RemoteHandle};
use guildhall_host::{Lane, NetError, Route};
use guildhall_link::{CallError, Link, Reply};
use guildhall_protocol::limits::{IDLE_STATUS_PERIOD, IDLE_STATUS_REPEAT, STATUS_PERIOD};
use guildhall_protocol::{Request, Status};
use tokio::time::{sleep, timeout};

use crate::ask::TimeProbe;
use crate::dispatcher::Ticket;
use crate::error::Fault;
use crate::group::Group;
use crate::parallel::spawn;
use crate::question::Routing;
use crate::router::{Decision, Failure, News, Way};

pub(crate) type Received = Result<Option<Bytes>, NetError>;

/// How long a replica has to show that it lives, once an idle tail has asked.
const PING_LIMIT: Duration = Duration::from_secs(2);

pub(crate) struct Connection {
    pub reply: Reply,
    pub link: Arc<Link>,
    pub way: Way,
    ticket: Ticket,
    /// While the reply is silent: how many bytes it had brought, and the request that tests the link.
    doubt: Option<(u64, RemoteHandle<()>)>,
    /// While the tail is idle. Ends if its replica is found silent.
    pings: Option<RemoteHandle<()>>,
    /// How the home has sent the reader on, unless the tail has moved since.
    sent_on: Option<Status>,
}

impl Connection {
    pub fn new(reply: Reply, link: Arc<Link>, way: Way, ticket: Ticket) -> Self {
        Self { reply, link, way, ticket, doubt: None, pings: None, sent_on: None }
    }

    /// The next frame. If the router wants the tail elsewhere, it has ended. Safe to cancel.
    ///
    /// Silence may be the user's own link, which a new snapshot would only load. So it ends the
    /// tail only once a small request, made of another replica if there is one, has ended first.
    pub async fn next(&mut self, group: &Group) -> Result<Received, Fault> {
        loop {
            // What was decided before the answer came is void, unless it ended the request.
            let moved = async {
                while let Decision::Send { .. } | Decision::Recall { .. } = self.ticket.next().await
                {
                }
            };
            let tested = OptionFuture::from(self.doubt.as_mut().map(|(_, test)| test));
            let (received, is_tested) = tokio::select! {
                biased;
                () = moved => return self.sent_on.map_or(Ok(Ok(None)), |_| Err(Fault::CutOff)),
                received = self.reply.next(&self.link) => (received, false),
                Some(()) = tested => (None, true),
                Some(()) = OptionFuture::from(self.pings.as_mut()) => (None, false),
            };
            self.pings = None;
            let bytes = self.reply.bytes();
            let has_moved = self.doubt.take_if(|(before, _)| *before != bytes).is_some();
            if has_moved {
                self.link.prefer(self.reply.replica);
                self.ticket.tell(self.way, News::Heard(0));
            }
            match received {
                Some(received) => return Ok(received),
                None if has_moved => {}
                None if is_tested => return Err(Fault::Silent),
                None if self.doubt.is_some() => {}
                None => {
                    self.link.avoid(self.reply.replica);
                    let group = group.clone();
                    let test =
                        async move { drop(group.exchange(&mut TimeProbe(Routing::Test)).await) };
                    self.doubt = Some((bytes, spawn(test)));
                }
            }
        }
    }

    pub fn take_status(&mut self, group: &Group, status: Status) -> Result<(), Fault> {
        self.reply.expect_within(IDLE_STATUS_PERIOD);
        let ping = group.finder().directory.request(group.id());
        self.pings = Some(spawn(ping_until_silent(self.link.clone(), self.reply.replica, ping)));
        match (self.way, status) {
            (Way::Home, Status::CutOff | Status::Congested) => {
                self.sent_on = Some(status);
                let news = if status == Status::CutOff { News::SentOn } else { News::Congested };
                self.ticket.tell(self.way, news);
                if let Some(Decision::Reopen { .. }) = self.ticket.next().now_or_never() {
                    return Err(Fault::CutOff);
                }
            }
            (_, Status::Idle) if self.sent_on == Some(Status::CutOff) => self.stay(),
            (Way::Home, Status::Check(wanted)) => group.challenged(wanted, self.reply.replica),
            _ => {}
        }
        Ok(())
    }

    /// Whether the reply has fallen silent, and not moved since.
    pub fn is_silent(&self) -> bool {
        self.doubt.is_some()
    }

    /// The tail is moving, so a reader who was sent on need not go.
    pub fn stay(&mut self) {
        if self.sent_on.take().is_some() {
            self.ticket.tell(self.way, News::Heard(0));
        }
    }

    /// Ends a tail that is too late with what a spot check has shown, which is no lie.
    pub fn end_late(self, group: &Group) {
        group.note_incident(self.link.server(), &Fault::Silent);
        self.link.avoid(self.reply.replica);
        self.ticket.tell(self.way, News::Failed(Failure::Behind));
    }

    /// Tells the router why the tail is over.
    pub fn end(self, group: &Group, fault: Option<&Fault>) {
        if let Some(fault) = fault {
            group.note_incident(self.link.server(), fault);
            // A full link or a starved process is one replica's, so a reader comes back to another.
            if *fault != Fault::CutOff || self.sent_on == Some(Status::Congested) {
                self.link.avoid(self.reply.replica);
            }
        }
        // Whether a problem is more than one replica's shows when the tail is opened again.
        let failure = fault.map(Fault::failure);
        // A home must not hold a session up with frames that it cannot read.
        let failure = if fault == Some(&Fault::LaterFrame) { Some(Failure::Lied) } else { failure };
        let failure = failure.filter(|it| matches!(it, Failure::Lied | Failure::CutOff));
        self.ticket.tell(self.way, News::Failed(failure.unwrap_or(Failure::Unavailable)));
    }
}

/// A server may leave an idle tail without a frame for long, so it is asked once it has.
async fn ping_until_silent(link: Arc<Link>, replica: usize, ping: Request) {
    loop {
        sleep(IDLE_STATUS_REPEAT + STATUS_PERIOD).await;
        // Boxed, because nearly every idle tail hears a status first.
        let replica = Box::new(link.only(replica));
        let call = Box::pin(replica.call(Route::Client, Lane::Live, ping.to_bytes()));
        if let Ok(Err(CallError::Net(_))) | Err(_) = timeout(PING_LIMIT, call).await {
            // Only the connection may be dead, and the server may have no other replica.
            return replica.close(None);
        }
    }
}
