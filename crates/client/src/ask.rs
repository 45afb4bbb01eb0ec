//! Signed requests, and what their answers have in common.

pub(crate) use guildhall_protocol::limits::LIFETIME_S;
use guildhall_protocol::verify::{Lie, Verifier};
use guildhall_protocol::{
    Ask, Frame, Open, Operation, PublicKey, Refusal, Relayed, Request, Secret, Time, Verdict,
};

use crate::question::{Question, Routing, Setback};
use crate::{Error, Fault, Group};

/// Corrections that one call takes. A returning member with a fast clock needs four: of the time of
/// the ask and of the joins, and of the turn in the group and in circles.
pub(crate) const CORRECTIONS_MAX: u32 = 5;

/// Signs one question's asks, and counts the authority's corrections of them.
#[derive(Default)]
pub(crate) struct Asker {
    corrections: u32,
    /// Whether they show a certificate even for the first key.
    presents: bool,
    pub extensions: guildhall_protocol::Extensions,
}

impl Asker {
    pub fn presenting() -> Self {
        Self { presents: true, ..Self::default() }
    }

    pub fn sign(
        &self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
        operation: Operation,
    ) -> (Request, Ask) {
        self.sign_with(group, tenure, via, (operation, group.client().random().bytes()))
    }

    /// The same with the secret that opens its nonce.
    pub fn sign_with(
        &self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
        asked: (Operation, Secret),
    ) -> (Request, Ask) {
        let expires = group.guess_time().saturating_add(LIFETIME_S);
        sign(group, tenure, via, expires, asked, self)
    }

    /// What to make of a frame that is not the kind that `ask` hoped for.
    pub fn other(&mut self, group: &Group, verifier: Verifier, ask: &Ask, frame: Frame) -> Setback {
        match verdict(group, verifier, ask, frame) {
            Ok(Verdict::Refused(refusal)) => self.refused(ask, refusal),
            Ok(Verdict::Handoff(outcome)) => Error::HandoffFailed(outcome).into(),
            Ok(_) => Lie::Shape.into(),
            Err(fault) => Setback::Fault(fault),
        }
    }

    pub fn refused(&mut self, ask: &Ask, refusal: Refusal) -> Setback {
        match refusal {
            Refusal::WrongHome if ask.via.is_some() => Setback::Fault(Fault::WrongHome),
            _ if is_correction(refusal) && self.corrections < CORRECTIONS_MAX => {
                self.corrections += 1;
                Setback::Again
            }
            _ => Error::from(refusal).into(),
        }
    }
}

/// Whether it comes with the time or the turn to sign for.
pub(crate) fn is_correction(refusal: Refusal) -> bool {
    matches!(refusal, Refusal::DeadlinePassed | Refusal::DeadlineTooFar | Refusal::WrongTurn(_))
}

fn sign(
    group: &Group,
    tenure: u32,
    via: Option<PublicKey>,
    expires: Time,
    (operation, secret): (Operation, Secret),
    asker: &Asker,
) -> (Request, Ask) {
    let client = group.client();
    let (user, nonce) = (client.user(), Ask::nonce_of(&secret));
    let record = group.finder().directory.record_of(tenure).filter(|_| via.is_none());
    let certificate = match asker.presents {
        true => client.keyring().certificate().cloned().map(Box::new),
        false => client.keyring().credential(),
    };
    let ask = Ask {
        group: group.id(),
        tenure,
        record,
        user,
        via,
        nonce,
        expires,
        operation,
        certificate,
        extensions: asker.extensions.clone(),
    };
    let signed = client.key().sign(ask.clone());
    let request = match via {
        Some(home) => group.via_home(home, Relayed::Ask { ask: signed, secret }),
        None => Request::Ask(signed),
    };
    (request, ask)
}

/// The fault in a frame of the wrong kind. A chain that got this far brought no later tenure.
pub(crate) fn unexpected(frame: &Frame) -> Fault {
    if matches!(frame, Frame::Chain(_)) { Fault::Behind } else { Lie::Shape.into() }
}

fn verdict(group: &Group, verifier: Verifier, ask: &Ask, frame: Frame) -> Result<Verdict, Fault> {
    let Frame::Verdicts(signed) = frame else { return Err(unexpected(&frame)) };
    let (verdict, time) = verifier.verdict(ask, &signed)?;
    group.finder().set_time(time);
    Ok(verdict)
}

/// A request that has already expired: its refusal is the cheapest signed time there is.
pub(crate) struct TimeProbe(pub Routing);

impl Question for TimeProbe {
    type Sent = Ask;
    type Answer = ();

    fn routing(&self) -> Routing {
        self.0
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Request, Ask), Error> {
        let asked = (Operation::Open(Open::default()), group.client().random().bytes());
        Ok(sign(group, tenure, via, 0, asked, &Asker::default()))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: Ask,
        frame: Frame,
    ) -> Result<(), Setback> {
        verdict(group, verifier, &ask, frame).map(drop).map_err(Setback::Fault)
    }
}

impl Group {
    /// The authority's time. It is asked unless it signed one lately.
    pub async fn time(&self) -> Result<Time, Error> {
        let fresh = |group: &Self| group.finder().time.fresh();
        if let Some(time) = fresh(self) {
            return Ok(time);
        }
        let group = self.clone();
        let probe = async move {
            match fresh(&group) {
                Some(time) => Ok(time),
                // Boxed, because few calls of a burst get this far.
                None => Box::pin(group.probe()).await,
            }
        };
        tokio::select! {
            biased;
            // Writes that left the line one by one would each take a request.
            time = self.probes().after_any(|| fresh(self)) => Ok(time),
            time = self.probes().take(self.client().options().time_limit, probe) => time,
        }
    }

    /// Gets the authority's signed time, which shows that it is serving.
    pub(crate) async fn probe(&self) -> Result<Time, Error> {
        self.exchange(&mut TimeProbe(Routing::Routine)).await?;
        Ok(self.guess_time())
    }
}
