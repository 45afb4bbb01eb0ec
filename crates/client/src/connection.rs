//! Where an answer came from, and the rest of its reply.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{OptionFuture, RemoteHandle};
use guildhall_host::NetError;
use guildhall_link::{Link, Reply};
use guildhall_protocol::Status;
use guildhall_protocol::limits::IDLE_STATUS_PERIOD;

use crate::dispatcher::Ticket;
use crate::error::Fault;
use crate::group::Group;
use crate::parallel::spawn;
use crate::router::{Decision, Failure, News, Way};

pub(crate) type Received = Result<Option<Bytes>, NetError>;

pub(crate) struct Connection {
    pub reply: Reply,
    pub link: Arc<Link>,
    pub way: Way,
    ticket: Ticket,
    /// While the reply is silent: how many bytes it had brought, and the request that tests the link.
    doubt: Option<(u64, RemoteHandle<()>)>,
}

impl Connection {
    pub fn new(reply: Reply, link: Arc<Link>, way: Way, ticket: Ticket) -> Self {
        Self { reply, link, way, ticket, doubt: None }
    }

    /// The next frame. If the router wants the tail elsewhere, it has ended. Safe to cancel.
    ///
    /// Silence may be the user's own link, which a new snapshot would only load. So it ends the
    /// tail only once a small request, made of another replica if there is one, has ended first.
    pub async fn next(&mut self, group: &Group) -> Result<Received, Fault> {
        loop {
            // What was decided before the answer came is void, unless it ended the request.
            let moved = async { while let Decision::Send { .. } = self.ticket.next().await {} };
            let tested = OptionFuture::from(self.doubt.as_mut().map(|(_, test)| test));
            let (received, is_tested) = tokio::select! {
                biased;
                () = moved => return Ok(Ok(None)),
                received = self.reply.next(&self.link) => (received, false),
                Some(()) = tested => (None, true),
            };
            let bytes = self.reply.bytes();
            let has_moved = self.doubt.take_if(|(before, _)| *before != bytes).is_some();
            if has_moved {
                self.link.prefer(self.reply.replica);
            }
            match received {
                Some(received) => return Ok(received),
                None if has_moved => {}
                None if is_tested => return Err(Fault::Silent),
                None if self.doubt.is_some() => {}
                None => {
                    self.link.avoid(self.reply.replica);
                    let group = group.clone();
                    self.doubt = Some((bytes, spawn(async move { drop(group.probe().await) })));
                }
            }
        }
    }

    pub fn take_status(&mut self, group: &Group, status: Status) -> Result<(), Fault> {
        self.reply.expect_within(IDLE_STATUS_PERIOD);
        match (self.way, status) {
            (Way::Home, Status::CutOff) => return Err(Fault::CutOff),
            (Way::Home, Status::Check(wanted)) => group.challenged(wanted, self.reply.replica),
            _ => {}
        }
        Ok(())
    }

    /// Tells the router why the tail is over.
    pub fn end(self, group: &Group, fault: Option<&Fault>) {
        if let Some(fault) = fault {
            group.note_incident(self.link.server(), fault);
            if *fault != Fault::CutOff {
                self.link.avoid(self.reply.replica);
            }
        }
        // Whether a problem is more than one replica's shows when the tail is opened again.
        let failure = fault.map(Fault::failure);
        let failure = failure.filter(|it| matches!(it, Failure::Lied | Failure::CutOff));
        self.ticket.tell(self.way, News::Failed(failure.unwrap_or(Failure::Unavailable)));
    }
}
