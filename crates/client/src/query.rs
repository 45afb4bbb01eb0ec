//! A signed request whose whole answer is one statement.

use guildhall_protocol::verify::{Lie, Verifier};
use guildhall_protocol::{Ask, Frame, Operation, PublicKey, Request, Signed, Statement, Verdict};

use crate::ask::Asker;
use crate::question::{Question, Routing, Setback};
use crate::{Error, Group};

/// Verifies a statement that is no refusal, and takes the answer from it.
type Read<T> = Box<dyn Fn(Verifier<'_>, &Ask, &Signed<Statement>) -> Result<T, Lie> + Send + Sync>;

pub(crate) struct Query<T> {
    operation: Operation,
    routing: Routing,
    read: Read<T>,
    pub asker: Asker,
}

impl<T> Query<T> {
    pub fn new(
        operation: Operation,
        routing: Routing,
        read: impl Fn(Verifier<'_>, &Ask, &Signed<Statement>) -> Result<T, Lie> + Send + Sync + 'static,
    ) -> Self {
        Self { operation, routing, read: Box::new(read), asker: Asker::default() }
    }
}

impl<T> Question for Query<T> {
    type Sent = Ask;
    type Answer = T;

    fn routing(&self) -> Routing {
        self.routing
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Request, Ask), Error> {
        Ok(self.asker.sign(group, tenure, via, self.operation.clone()))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: Ask,
        frame: Frame,
    ) -> Result<T, Setback> {
        match frame {
            Frame::Verdicts(signed)
                if !matches!(signed.value.known_verdicts(), [Verdict::Refused(_)]) =>
            {
                let answer = (self.read)(verifier, &ask, &signed)?;
                group.finder().set_time(signed.value.time);
                Ok(answer)
            }
            frame => Err(self.asker.other(group, verifier, &ask, frame)),
        }
    }
}
