//! Where an answer came from, and the rest of its reply.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_host::NetError;
use guildhall_link::{Link, Reply};
use guildhall_protocol::Status;
use guildhall_protocol::limits::IDLE_STATUS_PERIOD;

use crate::dispatcher::Ticket;
use crate::error::Fault;
use crate::group::Group;
use crate::router::{Decision, Event, Failure, Way};

pub(crate) type Received = Result<Option<Bytes>, NetError>;

pub(crate) struct Connection {
    pub reply: Reply,
    pub link: Arc<Link>,
    pub way: Way,
    pub ticket: Ticket,
}

impl Connection {
    /// The next frame. If the router wants the tail elsewhere, it has ended. Safe to cancel.
    pub async fn next(&mut self) -> Result<Received, Fault> {
        // What was decided before the answer came is void, unless it ended the request.
        let moved = async {
            while let Decision::Send { .. } | Decision::Recall { .. } = self.ticket.next().await {}
        };
        tokio::select! {
            biased;
            () = moved => Ok(Ok(None)),
            received = self.reply.next(&self.link) => received.ok_or(Fault::Silent),
        }
    }

    pub fn take_status(&mut self, group: &Group, status: Status) -> Result<(), Fault> {
        self.reply.expect_within(IDLE_STATUS_PERIOD);
        match (self.way, status) {
            (Way::Direct, _) => return Ok(()),
            (_, Status::CutOff) => return Err(Fault::CutOff),
            (_, Status::Check(wanted)) => group.challenged(wanted, self.reply.replica),
            _ => {}
        }
        let (request, is_down) = (self.ticket.request, status.is_down());
        self.ticket.tell(Event::Upstream { request, is_down });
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
        let (request, way) = (self.ticket.request, self.way);
        let failure = failure.unwrap_or(Failure::Unavailable);
        self.ticket.tell(Event::Failed { request, way, failure });
    }
}
