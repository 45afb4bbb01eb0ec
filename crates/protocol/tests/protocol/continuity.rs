//! Losses, amendments and rival branches: every short chain, and vectors of the telling ones.

use guildhall_protocol::*;
use serde_json::{Value, json};

use crate::authority::{id, key};

const SERVERS: [&str; 3] = ["a", "b", "c"];
pub const PEOPLE: [&str; 3] = ["olga", "ada", "recovery"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Handoff(&'static str),
    PassToAda,
    StandingOrder(bool),
    Standby(Option<&'static str>),
    RecoveryKey,
    /// By a server that has heard of this loss number, on the order of this signer if any.
    Loss(&'static str, u32, Option<&'static str>),
}

pub fn founded(version: u8) -> Chain {
    let charter = Charter { version, owner: id("olga"), server: id("a"), salt: [0; 16] };
    Chain::found(Genesis::sign(key("olga").sign(charter), id("tenure"), &key("a"))).unwrap()
}

/// Every tenure has one key, which tells no record from another.
fn record(chain: &Chain, step: Step) -> Record {
    let signs = |name: &&str| id(name) == chain.provisions().owner_key;
    let (owner, tenure) = (key(PEOPLE.into_iter().find(signs).unwrap()), key("tenure"));
    let amend = |change, named: Option<&str>| {
        let amendment = owner.sign(chain.amendment(change));
        let consent = named.map(|name| amendment.consent(&key(name)));
        Record::amendment(amendment, consent, &tenure)
    };
    match step {
        Step::Handoff(server) => {
            let order = owner.sign(chain.order(id(server)));
            let succession = key(server).sign(Succession { order, key: tenure.public() });
            Record::Handoff(Handoff::release(succession, &tenure))
        }
        Step::PassToAda => Record::owner(owner.sign(chain.owner_change(id("ada"))), &tenure),
        Step::StandingOrder(is_given) => amend(Provision::StandingOrder(is_given), None),
        Step::Standby(server) => amend(Provision::Standby(server.map(id)), server),
        Step::RecoveryKey => amend(Provision::OwnerKey(id("recovery")), None),
        Step::Loss(server, rival, signer) => {
            let order = signer.map(|signer| key(signer).sign(chain.loss_order(id(server))));
            let loss = chain.loss(
                (id(server), tenure.public()),
                rival.max(chain.current().loss) + 1,
                60,
                order,
            );
            Record::Loss(key(server).sign(loss))
        }
    }
}

pub fn then(chain: &Chain, steps: &[Step]) -> Chain {
    steps.iter().fold(chain.clone(), |chain, step| {
        let record = record(&chain, *step);
        chain.appended(&[record]).unwrap()
    })
}

/// The rules, said again over the names alone.
fn is_allowed(before: &[Step], step: Step) -> bool {
    let (mut signer, mut servers, mut standby, mut is_standing) = ("olga", vec!["a"], None, true);
    for step in before {
        match *step {
            Step::Handoff(server) => {
                servers.push(server);
                standby.take_if(|it| *it == server);
            }
            Step::Loss(server, ..) => {
                servers.extend(standby.take());
                servers.push(server);
            }
            Step::PassToAda => signer = "ada",
            Step::RecoveryKey => signer = "recovery",
            Step::StandingOrder(is_given) => is_standing = is_given,
            Step::Standby(server) => standby = server,
        }
    }
    match step {
        Step::Loss(server, _, None) => {
            is_standing && standby.is_none() && servers.last() == Some(&server)
        }
        Step::Loss(server, _, Some(by)) => {
            by == signer && (standby == Some(server) || servers.contains(&server))
        }
        _ => true,
    }
}

/// Every chain of up to `depth` of `steps`. Each step is tried after each, and must verify exactly
/// if the rules allow it.
pub fn every_chain(steps: &[Step], depth: usize) -> Vec<(Vec<Step>, Chain)> {
    let (mut all, mut next) = (vec![(Vec::new(), founded(STANDING_CHARTER_VERSION))], 0);
    while let Some((before, chain)) = all.get(next).filter(|it| it.0.len() < depth).cloned() {
        for &step in steps {
            let longer = chain.clone().appended(&[record(&chain, step)]);
            assert_eq!(longer.is_ok(), is_allowed(&before, step), "{step:?} after {before:?}");
            all.extend(longer.ok().map(|longer| ([&before[..], &[step]].concat(), longer)));
        }
        next += 1;
    }
    all
}

#[test]
fn a_record_verifies_exactly_if_the_rules_allow_it() {
    let mut steps = vec![Step::Handoff("b"), Step::PassToAda, Step::RecoveryKey];
    steps.extend([true, false].map(Step::StandingOrder));
    steps.extend([Some("b"), Some("c"), None].map(Step::Standby));
    for server in SERVERS {
        let signers = PEOPLE.map(Some).into_iter().chain([None]);
        steps.extend(signers.map(|signer| Step::Loss(server, 0, signer)));
    }
    for (steps, chain) in every_chain(&steps, 3) {
        let losses = steps.iter().filter(|step| matches!(step, Step::Loss(..))).count();
        assert_eq!(chain.current().loss as usize, losses, "{steps:?}");
    }
}

#[test]
fn readers_agree_on_the_winner_and_never_leave_what_an_owner_signed() {
    let steps = [
        Step::Handoff("b"),
        Step::PassToAda,
        Step::Loss("a", 0, None),
        Step::Loss("a", 1, None),
        Step::Loss("b", 0, None),
        Step::Loss("a", 0, Some("olga")),
    ];
    let (steps, chains): (Vec<_>, Vec<_>) = every_chain(&steps, 3).into_iter().unzip();
    let contests = |ours: &Chain| Vec::from_iter(chains.iter().map(|other| ours.contest(other)));
    let table = Vec::from_iter(chains.iter().map(contests));
    // Up to the last step that an owner signed.
    let signed = |at: usize| {
        let last = steps[at].iter().rposition(|step| !matches!(step, Step::Loss(.., None)));
        &chains[at].records()[..last.map_or(1, |last| last + 2)]
    };
    for (ours, theirs) in (0..chains.len()).flat_map(|it| (0..chains.len()).map(move |to| (it, to)))
    {
        let (contest, case) = (table[ours][theirs], (&steps[ours], &steps[theirs]));
        let is_one_line =
            signed(ours).starts_with(signed(theirs)) || signed(theirs).starts_with(signed(ours));
        assert_eq!(contest == Contest::Undecided, !is_one_line, "{case:?}");
        if is_one_line && chains[ours] != chains[theirs] {
            assert_ne!(contest.is_better(), table[theirs][ours].is_better(), "{case:?}");
        }
        if contest.is_better() {
            assert!(chains[theirs].records().starts_with(signed(ours)), "{case:?}");
            // So the order in which a reader hears of branches does not matter.
            let mut beyond = table[theirs].iter().zip(&table[ours]);
            assert!(
                beyond.all(|(next, direct)| !next.is_better() || direct.is_better()),
                "{case:?}"
            );
        }
    }
}

#[test]
fn no_position_reaches_two_to_the_fifty_third() {
    let highest = limits::CHAIN_RECORDS_MAX as u64 - 1 + u64::from(LOSS_LEAD_MAX);
    assert!((highest + 1) << 40 <= 1 << 53);
}

/// Chains by name, each with its failure.
pub fn chains() -> Vec<(&'static str, Vec<Record>, Option<&'static str>)> {
    let (new, old) = (founded(STANDING_CHARTER_VERSION), founded(RECORD_VERSION));
    let with = |chain: &Chain, last| [chain.records(), &[last]].concat();
    let after = |chain, steps: &[Step], last| {
        let chain = then(chain, steps);
        with(&chain, record(&chain, last))
    };
    let (weak, ordered) = (Step::Loss("a", 0, None), Step::Loss("a", 0, Some("olga")));
    let altered = |chain: &Chain, signer, change: &dyn Fn(&mut Loss)| {
        let mut loss = chain.loss((id("a"), id("tenure")), chain.current().loss + 1, 60, None);
        change(&mut loss);
        with(chain, Record::Loss(key(signer).sign(loss)))
    };
    let early = |loss: &mut Loss| loss.order = Some(key("olga").sign(new.loss_order(id("a"))));
    let amended = |change, signer, consent: Option<&str>, tenure| {
        let amendment = key(signer).sign(new.amendment(change));
        let consent = consent.map(|name| amendment.consent(&key(name)));
        with(&new, Record::amendment(amendment, consent, &key(tenure)))
    };
    let (named, standby) = (Step::Standby(Some("b")), Provision::Standby(Some(id("b"))));
    let (rescue, withdrawn) = (Step::Loss("b", 0, Some("olga")), Step::StandingOrder(false));
    let with_word = |chain: &Chain, word, is_ordered: bool| {
        altered(chain, "b", &|loss| {
            loss.order = is_ordered.then(|| key("olga").sign(chain.loss_order(id("b"))));
            (loss.server, loss.entrustment) = (id("b"), word);
        })
    };
    let word = |tenure| new.entrust(id("b"), &key(tenure));
    let entrusted = |chain: &Chain, tenure, is_ordered| {
        with_word(chain, Entrustment::Last(word(tenure)), is_ordered)
    };
    let shelved = |steps: &[Step], records| {
        with_word(
            &then(&new, steps),
            Entrustment::Earlier { records, signature: word("tenure") },
            true,
        )
    };
    let first = new.records().len() as u32;
    let lasting = |steps: &[Step], server, change: &dyn Fn(&mut LossOrder)| {
        let appointed = then(&new, &[named]);
        let mut order = appointed.lasting_order().unwrap();
        change(&mut order);
        altered(&then(&appointed, steps), server, &|loss| {
            (loss.server, loss.order) = (id(server), Some(key("olga").sign(order.clone())));
        })
    };
    let after_lasting = |steps: &[Step]| lasting(steps, "b", &|_| {});
    let (link, signature) = (Some("Chain.Link"), Some("Chain.Signature"));
    let [left, kept] = protected();
    vec![
        ("a weak reopening", after(&new, &[], weak), None),
        ("a weak reopening with no standing order", after(&old, &[], weak), link),
        ("one after it is given", after(&old, &[Step::StandingOrder(true)], weak), None),
        ("one after it is withdrawn", after(&new, &[withdrawn], weak), link),
        ("one beside a standby", after(&new, &[named], weak), link),
        ("one after its dismissal", after(&new, &[named, Step::Standby(None)], weak), None),
        ("one by a former server", after(&new, &[Step::Handoff("b")], weak), link),
        ("one signed by another key", altered(&new, "b", &|_| {}), signature),
        ("an ordered reopening", after(&old, &[], ordered), None),
        ("one by a former server, ordered", after(&old, &[Step::Handoff("b")], ordered), None),
        ("one by a former owner", after(&old, &[Step::PassToAda], ordered), signature),
        ("an order from before a weak reopening", altered(&then(&new, &[weak]), "a", &early), None),
        ("one from before the owner's next", altered(&then(&new, &[withdrawn]), "a", &early), link),
        ("a rescue", after(&new, &[named], rescue), None),
        ("one by a standby that a loss passed over", after(&new, &[named, ordered], rescue), None),
        (
            "one by a standby that was dismissed before a loss",
            after(&new, &[named, Step::Standby(None), ordered], rescue),
            link,
        ),
        ("a lasting order", after_lasting(&[withdrawn, Step::Handoff("c"), named]), None),
        ("one from an earlier appointment", after_lasting(&[Step::Standby(None), named]), link),
        ("one from before a loss", after_lasting(&[ordered, named]), link),
        (
            "one from before a handoff there",
            after_lasting(&[Step::Handoff("b"), Step::Handoff("a"), named]),
            link,
        ),
        ("one of a former owner", after_lasting(&[Step::PassToAda]), signature),
        ("one of a first key that has made way", after_lasting(&[Step::RecoveryKey]), signature),
        ("one that another server uses", lasting(&[], "a", &|_| {}), link),
        ("one that names another server", lasting(&[], "a", &|it| it.server = id("a")), link),
        (
            "an ordinary order as a lasting one",
            lasting(&[withdrawn], "b", &|it| it.version = 1),
            link,
        ),
        ("a rescue by a stranger", after(&new, &[], rescue), link),
        ("a reopening by a handoff's target", entrusted(&new, "tenure", true), None),
        ("one that it entrusted to itself", entrusted(&new, "b", true), signature),
        ("one with no order", entrusted(&new, "tenure", false), link),
        ("one after a later record", entrusted(&then(&new, &[named]), "tenure", true), signature),
        ("one by a target that a loss passed over", shelved(&[withdrawn, ordered], first), None),
        ("one that no loss passed over", shelved(&[withdrawn], first), link),
        ("one that names a later place", shelved(&[withdrawn, ordered], first + 1), signature),
        ("one that names a place after the loss", shelved(&[ordered], first + 1), link),
        ("one that names a place before the genesis", shelved(&[ordered], 0), link),
        ("a handoff to the standby", after(&new, &[named], Step::Handoff("b")), None),
        ("the highest loss number", after(&new, &[], Step::Loss("a", LOSS_LEAD_MAX, None)), None),
        ("a loss number too high", altered(&new, "a", &|it| it.number = LOSS_LEAD_MAX + 2), link),
        ("a loss number again", altered(&then(&new, &[weak]), "a", &|it| it.number = 1), link),
        ("a loss that skips a tenure", altered(&new, "a", &|it| it.tenure = 2), link),
        (
            "a loss of a later version",
            altered(&new, "a", &|it| it.version = 2),
            Some("Chain.Version"),
        ),
        ("a standby that was not asked", amended(standby, "olga", None, "tenure"), link),
        ("a standby's forged consent", amended(standby, "olga", Some("c"), "tenure"), signature),
        ("a standby not by the owner", amended(standby, "ada", Some("b"), "tenure"), signature),
        ("a standby with no witness", amended(standby, "olga", Some("b"), "b"), signature),
        ("a recovery key's handoff", after(&new, &[Step::RecoveryKey], Step::Handoff("b")), None),
        ("the first key after it", after(&new, &[Step::RecoveryKey], ordered), signature),
        ("a new owner after it", after(&new, &[Step::RecoveryKey], Step::PassToAda), None),
        ("an overruling", overruling(&left, "recovery", |_| {}), None),
        ("a forged overruling", overruling(&left, "olga", |_| {}), signature),
        (
            "an overruling that misstates its key",
            overruling(&left, "olga", |it| it.owner_key = id("olga")),
            link,
        ),
        (
            "an overruling that misstates its owner",
            overruling(&left, "recovery", |it| it.owner = id("ada")),
            link,
        ),
        (
            "an overruling with no records",
            overruling(&left, "recovery", |it| it.records.clear()),
            link,
        ),
        ("a former owner's overruling", seizure(), link),
        (
            "an overruling of too long a branch",
            overruling(&then(&left, &[Step::Handoff("b"); 60]), "recovery", |_| {}),
            link,
        ),
        ("the first key after an overruling", after(&kept, &[], ordered), signature),
        ("no order after an overruling", after(&kept, &[], weak), link),
    ]
}

/// Pairs of chains, and how the second compares with the first.
pub fn contests() -> Value {
    let (weak, higher) = (Step::Loss("a", 0, None), Step::Loss("a", 2, None));
    let ordered = Step::Loss("a", 0, Some("olga"));
    let branches: [&[Step]; _] =
        [&[], &[weak], &[weak, weak, weak], &[higher], &[ordered], &[weak, Step::Handoff("b")]];
    let chains = branches.map(|steps| then(&founded(STANDING_CHARTER_VERSION), steps));
    let chains = [&chains[..], &overrulings(), &protected(), &[overruled_in_turn()]].concat();
    let row = |ours: &Chain| {
        let others = chains.iter().map(|other| ours.contest(other));
        let records = hex::encode(encode(ours.records()));
        json!({ "group": ours.group(), "records": records, "others": Vec::from_iter(others) })
    };
    chains.iter().map(row).collect()
}

/// A weak loss, and then Olga's order with a word against `rival` that is changed, and signed by `signer`.
fn overruling(rival: &Chain, signer: &str, change: impl Fn(&mut Overruling)) -> Vec<Record> {
    let copy = then(&founded(STANDING_CHARTER_VERSION), &[Step::Loss("a", 0, None)]);
    let mut order = rival.loss_order_for(id("a"), &copy);
    change(order.overrules.as_mut().unwrap());
    let order = key(signer).sign(order);
    let loss = copy.loss((id("a"), id("tenure")), 2, 60, Some(order));
    [copy.records(), &[Record::Loss(key("a").sign(loss))]].concat()
}

fn overruled(rival: &Chain, signer: &str, change: impl Fn(&mut Overruling)) -> Chain {
    Chain::verify(rival.group(), &overruling(rival, signer, change)).unwrap()
}

/// A branch with Olga's recovery key and no standing order, and the one by which she overrules it.
fn protected() -> [Chain; 2] {
    let steps = [Step::RecoveryKey, Step::StandingOrder(false)];
    let left = then(&founded(STANDING_CHARTER_VERSION), &steps);
    [left.clone(), overruled(&left, "recovery", |_| {})]
}

#[test]
fn a_branch_with_a_recovery_key_is_left_only_by_that_key_and_its_provisions_stay() {
    let [left, kept] = protected();
    assert_eq!([left.contest(&kept), kept.contest(&left)], [Contest::Wins, Contest::Loses]);
    assert_eq!(kept.provisions(), left.provisions());
}

/// Olga has passed the group to Ada, and would take it back by a branch from before that.
fn seizure() -> Vec<Record> {
    let start = founded(STANDING_CHARTER_VERSION);
    let [hers, adas] =
        [Step::Loss("a", 0, Some("olga")), Step::PassToAda].map(|it| then(&start, &[it]));
    let order = key("olga").sign(hers.loss_order_for(id("a"), &adas));
    let loss = adas.loss((id("a"), id("tenure")), 1, 60, Some(order));
    [adas.records(), &[Record::Loss(key("a").sign(loss))]].concat()
}

/// A handoff; the same with a later record of Olga's; with Ada as its owner; and the branches by
/// which their owners overrule the first and the third.
fn overrulings() -> [Chain; 5] {
    let moved = then(&founded(STANDING_CHARTER_VERSION), &[Step::Handoff("b")]);
    let [later, passed] = [Step::Handoff("c"), Step::PassToAda].map(|step| then(&moved, &[step]));
    let (of_moved, of_passed) =
        (overruled(&moved, "olga", |_| {}), overruled(&passed, "ada", |_| {}));
    [moved, later, passed, of_moved, of_passed]
}

#[test]
fn only_its_present_owner_overrules_a_branch_and_only_until_her_next_record_there() {
    let [moved, later, passed, of_moved, of_passed] = overrulings();
    let both = |one: &Chain, other: &Chain| [one.contest(other), other.contest(one)];
    let reopened = then(&moved, &[Step::Loss("b", 0, None)]);
    for (left, winner) in
        [(&moved, &of_moved), (&reopened, &of_moved), (&passed, &of_passed), (&moved, &of_passed)]
    {
        assert_eq!(both(left, winner), [Contest::Wins, Contest::Loses]);
    }
    assert_eq!((of_passed.owner(), of_passed.current().owner), (id("ada"), id("ada")));
    assert_eq!(both(&later, &of_moved), [Contest::Undecided; 2]);
    assert_eq!(both(&passed, &of_moved), [Contest::Undecided; 2]);
    // Nor does it help Olga to make Ada the owner of that branch too.
    assert_eq!(both(&passed, &then(&of_moved, &[Step::PassToAda])), [Contest::Undecided; 2]);
}

/// The branch by which Olga overrules the one by which she had overruled her handoff.
fn overruled_in_turn() -> Chain {
    let [.., of_moved, _] = overrulings();
    let copy = then(&founded(STANDING_CHARTER_VERSION), &[Step::Loss("a", 2, None)]);
    let order = key("olga").sign(of_moved.loss_order_for(id("a"), &copy));
    let loss = copy.loss((id("a"), id("tenure")), 4, 60, Some(order));
    copy.appended(&[Record::Loss(key("a").sign(loss))]).unwrap()
}

#[test]
fn a_reader_who_missed_the_first_of_two_overrulings_moves_too() {
    let ([moved, later, passed, of_moved, _], last) = (overrulings(), overruled_in_turn());
    let both = |one: &Chain| [one.contest(&last), last.contest(one)];
    assert_eq!([&moved, &of_moved].map(both), [[Contest::Wins, Contest::Loses]; 2]);
    assert_eq!([&later, &passed].map(both), [[Contest::Undecided; 2]; 2]);
}

#[test]
fn a_loss_that_races_a_record_accuses_nobody() {
    let chain = founded(STANDING_CHARTER_VERSION);
    let steps = [Step::Handoff("b"), Step::Loss("a", 0, Some("olga"))];
    let [one, other] = steps.map(|step| then(&chain, &[step]));
    assert_eq!(one.evidence_against(&other), None);
    let records = steps.map(|step| record(&chain, step));
    assert_eq!(Evidence::Branches { chain, records }.check(), Err(EvidenceError::NoConflict));
}
