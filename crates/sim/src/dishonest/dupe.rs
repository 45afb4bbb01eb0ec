//! The one user to whom dishonest authorities sign falsehoods.
//!
//! A client cannot know that the tenure which it takes for the current one is lying. So what this
//! user is shown stays out of the record, and is held to a weaker rule: her client keeps the
//! tenure's signature on each false head, and does not go on from there to the true history.

use std::sync::Arc;

use guildhall_client::{Error, Event, Group, GroupState, View};
use guildhall_protocol::{Ask, Chain, Head, Operation, Signed, Statement, TailMode, encode};
use tokio::time::timeout;

use super::Adversary;
use crate::actions::Actor;
use crate::cast::NO_TAIL;
use crate::dice::ms;
use crate::{Cast, Rule};

const VIEW: View = View { first_screen: 0, streams: None, tail: Some(TailMode::Full) };

impl Adversary {
    /// Whether `ask` is the dupe's, from a device that holds no head to check the answer against.
    pub(super) fn is_gullible(&self, ask: &Ask) -> bool {
        let Operation::Open(open) = &ask.operation else { return false };
        let is_blank = open.joins.is_empty() && open.wants.iter().all(|want| want.known.is_none());
        ask.user == self.dupe.public() && open.tail.is_some() && is_blank
    }
}

/// Joins, and then comes back again and again with nothing but the chain of her last visit.
pub async fn run(cast: Arc<Cast>, group: usize) {
    let (guild, adversary, dice) = (&cast.groups[group], &cast.adversary, &cast.stage.dice);
    let client = cast.client(&format!("dupe{group}"), &adversary.dupe, None, None);
    let mut handle = client.invited(&guild.link);
    while handle.join(&guild.link, &NO_TAIL).await.is_err() {
        dice.pause(100..500).await;
    }
    let hints: Vec<_> = cast.operators.iter().map(|operator| operator.hint()).collect();
    loop {
        let chain = handle.chain().expect("she has joined");
        handle = client.restore(GroupState::from_chain((*chain).clone(), &hints));
        if let Ok(Some((head, perjury))) =
            timeout(ms(600), until_deceived(adversary, &handle)).await
        {
            cast.stage.record.count("dupe: accepted a false head");
            if let Err(detail) = judge(&cast, group, &handle, &chain, &perjury).await {
                cast.stage.record.violate(Rule::OneHistory, format!("after {head:?}, {detail}"));
            }
        }
        dice.pause(0..1500).await;
    }
}

async fn until_deceived(
    adversary: &Adversary,
    handle: &Group,
) -> Option<(Head, Signed<Statement>)> {
    let mut session = handle.resume(&VIEW).await.ok()?;
    loop {
        if let Event::Commits { head, .. } = session.next().await.ok()??
            && let head = session.snapshot().stream(head.stream)?.numbering().signed_head(head)
            && let Some(perjury) = adversary.memory.lock().perjury_for(head)
        {
            return Some((head, perjury));
        }
    }
}

/// `chain` is what the client knew before it accepted `perjury`.
async fn judge(
    cast: &Arc<Cast>,
    group: usize,
    handle: &Group,
    chain: &Chain,
    perjury: &Signed<Statement>,
) -> Result<(), String> {
    let tenure = perjury.value.tenure;
    let has_signature =
        |bytes: Vec<u8>| memchr::memmem::find(&bytes, &perjury.signature.0).is_some();
    // A true receipt must not make her client forget the false head.
    if cast.stage.dice.one_in(2) {
        match Actor::new(cast, group, 0).on(handle).send(handle.id().stream(), 1, 0).await {
            Ok(()) => cast.stage.record.count("dupe: wrote a message"),
            // Only that tenure's seal may, and then the call hands her the signature.
            Err(Error::Forked(evidence))
                if tenure >= chain.current().number
                    && handle.chain().is_some_and(|it| it.current().number > tenure)
                    && evidence.check().is_ok_and(|it| it.tenures.contains(&tenure))
                    && has_signature(encode(&evidence)) =>
            {
                cast.stage.record.count("dupe: got portable evidence");
                return Ok(());
            }
            Err(_) => {}
        }
    }
    if tenure < chain.current().number {
        return Err(format!("which tenure {tenure} signed when the client knew that it had ended"));
    }
    if !has_signature(encode(&handle.state())) {
        return Err("the client's state lacks the signature".into());
    }
    let outcome = match handle.snapshot().await {
        Ok(_) => return Err("the client took the true history too, with no error".into()),
        Err(Error::Forked(evidence)) => match evidence.check() {
            Ok(finding) if finding.tenures.contains(&tenure) => "dupe: got portable evidence",
            checked => {
                return Err(format!("the evidence against tenure {tenure} gives {checked:?}"));
            }
        },
        Err(Error::Lied { .. }) => "dupe: refused the true history, and kept the signature",
        Err(_) => "dupe: got no true answer",
    };
    cast.stage.record.count(outcome);
    Ok(())
}
