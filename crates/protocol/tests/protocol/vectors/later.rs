//! Values with the fields and kinds of a later release.

use guildhall_protocol::*;
use serde_json::Value;

use super::encoded;
use super::encodings::{card, invalid, valid};
use crate::authority::*;
use crate::cases::later::{MAY, MUST, fields, kind, short};
use crate::story::*;

pub fn valid_values() -> Vec<Value> {
    let group = early();
    let (state, extensions) = (group.wide().state(), || fields(MAY).with(MUST, &"more"));
    let member = state.roster.get(&id("ada")).unwrap();
    let keyed = Keys { recovery: Some(RecoveryId([3; 16])), number: 2 };
    let members = [Keys::default(), keyed].map(|keys| Member {
        keys,
        extensions: extensions(),
        ..member.clone()
    });
    let link = state.invites.get(&id("invite")).unwrap();
    let invites = [false, true].map(|is_paused| Invite {
        gate: Gate { is_paused, ..Gate::default() },
        extensions: extensions(),
        ..link.clone()
    });
    let mut slot = group.wide().served(4);
    let Slot::Full { entry, .. } = &mut slot else { unreachable!() };
    entry.annex.extensions = extensions();
    let verdicts = vec![Verdict::Later(kind(MAY)), Verdict::Refused(Refusal::Later(short(MAY)))];
    let mut statement = group.statement(Some(Hash([4; 32])), vec![], verdicts);
    statement.value.extensions = extensions();
    let amendment = key("olga").sign(group.chain.amendment(Provision::Later(short(MUST))));
    let records = vec![Record::amendment(amendment, None, &tenure_key(0)), Record::Later(kind(1))];
    let card = Some(key("server 0").sign(Card { extensions: extensions(), ..card() }));
    let frames = [
        Frame::Later(kind(MAY)),
        Frame::Status(Status::Later(short(MUST))),
        Frame::Problem(Problem::Unsupported),
        Frame::Problem(Problem::Later(kind(MAY))),
        Frame::Verdicts(statement),
        Frame::Chain(ChainPart { skipped: 1, records, card }),
    ];
    let mut ask = group.ask("ada", Operation::Later(kind(MAY)));
    ask.value.extensions = extensions();
    [
        valid("Content", [Content::Later(kind(MAY)), Content::Set(Setting::Later(kind(MUST)))]),
        valid("Member", members),
        valid("Invite", invites),
        valid("Slot", [slot]),
        valid("Frame", frames),
        valid("Request", [Request::Ask(ask)]),
    ]
    .concat()
}

pub fn invalid_values() -> Vec<Value> {
    let link = early().wide().state().invites.get(&id("invite")).unwrap().clone();
    let extended = encoded(&Invite { extensions: fields(MAY), ..link });
    let added = encoded(&fields(MAY));
    let (start, use_) = extended.split_at(extended.len() - added.len() - 4);
    let refused = encoded(&Verdict::Refused(Refusal::Later(short(MAY))));
    vec![
        invalid::<Invite>("Invite", "an extended form with none", &extended.replace(&added, "00")),
        invalid::<Invite>(
            "Invite",
            "extended twice",
            &format!("{start}{}{use_}", &use_[..use_.len() - 2]),
        ),
        invalid::<Verdict>(
            "Verdict",
            "a later refusal of 9 bytes",
            &format!("{} 09 {}", &refused[..6], "00".repeat(9)),
        ),
    ]
}
