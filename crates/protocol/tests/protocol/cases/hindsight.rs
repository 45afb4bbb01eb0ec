//! Commits that no fold would make, as other commits or the signed state show.

use std::sync::Arc;

use super::tails::following;
use super::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    repeats(cases);
    rights(cases);
    admissions(cases);
    seals(cases);
    expiries(cases);
    policies(cases);
}

fn twice(mut group: Authority, author: &str, content: Content) -> Authority {
    let entry = group.entry(&key(author), group.main(), content);
    (0..2).for_each(|_| group.force(group.main(), entry.clone(), |_| {}));
    group
}

fn repeats(cases: &mut Cases) {
    let group = twice(early(), "ben", message("once"));
    cases.signed("Entry", "twice: in a page", group.newest(2));
    cases.signed("Entry", "twice: in a tail's frame", following(&group, TailMode::Full));
    let mut purged = group.clone();
    purged.post("olga", purge(EARLY..EARLY + 1));
    cases.signed("Entry", "twice: once withheld", purged.newest(3));
    let mut copied = group;
    copied.seal_all();
    copied.release("olga");
    cases.honest("twice: in what a former tenure handed on", copied.newest(3));
    let notice = Content::HandoffAborted { server: id("server 1") };
    cases.honest("twice: a tenure's own notice", twice(early(), "tenure 0", notice).newest(2));
}

/// Ada reads all of Ben's circle, after these entries and then one that the fold is not asked about.
pub(super) fn whole_circle(
    before: &[(&str, Content)],
    (author, content): (&str, Content),
) -> Exchange {
    let mut group = early();
    let circle = group.circle();
    group.write("ben", circle, Content::Offer { user: id("cy") });
    group.write("cy", circle, Content::Accept);
    before.iter().for_each(|(author, content)| _ = group.write(author, circle, content.clone()));
    group.force(circle, group.entry(&key(author), circle, content), |_| {});
    group.read(circle, 0, 99)
}

fn rights(cases: &mut Cases) {
    let role = |role| Content::SetRole { user: id("cy"), role };
    let (promoted, demoted) = (("ben", role(Role::Moderator)), ("ben", role(Role::Member)));
    let passed = ("ben", Content::PassOwnership { user: id("cy"), record: None });
    let (by, later) = (|author| (author, purge(5..6)), ("ada", message("later")));
    let mut forced = |name, before: &[_], last| {
        cases.signed("Entry", name, whole_circle(before, last));
    };
    forced("rights: a purge by a stranger", &[], by("mallory"));
    forced("rights: a purge by a member", &[], by("cy"));
    forced("rights: a purge after a demotion", &[promoted.clone(), demoted.clone()], by("cy"));
    forced("rights: a purge after leaving", &[promoted.clone(), ("cy", Content::Leave)], by("cy"));
    forced("rights: a member who promotes themself", &[], ("cy", role(Role::Moderator)));
    let retention = Content::Set(Setting::RetentionS(Some(1)));
    forced("rights: a retention set by a stranger", &[], ("mallory", retention));
    let expiry = Content::Expire { before: 6, retention_s: 1 };
    forced("rights: an expiry by another retention", &[], ("tenure 0", expiry));
    let heir = |author, user| (author, Content::PassOwnership { user: id(user), record: None });
    let gone = ("ben", Content::Leave);
    forced("rights: an heir while the owner is there", &[], heir("tenure 0", "cy"));
    forced("rights: an heir named by a member", std::slice::from_ref(&gone), heir("cy", "cy"));
    let passed_over = [promoted.clone(), gone.clone()];
    forced("rights: an heir in place of a moderator", &passed_over, heir("tenure 0", "ada"));

    for (name, before) in [
        ("rights: a moderator who purged and was demoted", [promoted.clone(), by("cy"), demoted]),
        ("rights: a moderator who purged and left", [promoted, by("cy"), ("cy", Content::Leave)]),
        ("rights: an heir who purges", [gone, heir("tenure 0", "ada"), by("ada")]),
        ("rights: a new owner and the former one", [passed, by("cy"), ("ben", purge(1..2))]),
    ] {
        cases.honest(name, whole_circle(&before, later.clone()));
    }

    let (mut group, whole) = (Authority::found("olga"), founded(Policy::Full));
    let creation = whole.wide().slots[0].entry().unwrap().content.clone();
    group.force(group.main(), group.entry(&key("ada"), group.main(), creation), |state| {
        let founder = whole.wide().state().roster.get(&id("olga")).unwrap().clone();
        state.roster.insert(id("ada"), founder);
    });
    cases.signed("Entry", "rights: a group created by another", group.newest(1));
}

fn admissions(cases: &mut Cases) {
    let raised = |format, content, (floor, joined)| {
        let mut group = Authority { format, ..early() };
        group.force(group.main(), group.entry(&key("olga"), group.main(), content), |state| {
            state.roster.update(&id("ada"), |ada| (ada.floor, ada.joined) = (floor, joined))
        });
        group.read(group.main(), 0, 99)
    };
    let (ban, add) = (Content::Ban { user: id("eve") }, Content::Add { user: id("ada") });
    cases.signed("Membership", "floor: at a message", raised(2, ban.clone(), (14, 14)));
    cases.signed("Membership", "floor: at another's join", raised(2, ban.clone(), (12, 12)));
    cases.signed("Membership", "floor: below the join for no reason", raised(2, ban, (3, FLOOR)));
    cases.signed("Entry", "floor: at an add to the group", raised(1, add, (EARLY, EARLY)));

    let mut group = founded(Policy::SinceJoin);
    group.post("olga", Content::Set(Setting::History(Policy::Full)));
    group.join("ada");
    group.post("olga", Content::Set(Setting::History(Policy::SinceJoin)));
    cases.honest("floor: at a run of full history that has ended", group.newest(9));
}

fn seals(cases: &mut Cases) {
    let said = |seal| {
        let mut group = handed_off();
        let (circle, content) = (group.circle(), Content::Set(Setting::KeysOpen(false)));
        group.force(circle, group.entry(&key("ben"), circle, content), |state| {
            Arc::make_mut(&mut state.settings).seal = seal
        });
        group.read(circle, 5, 9)
    };
    cases.honest("page: across a circle's seal", said(Some(7)));
    cases.signed("Seal", "page: a circle's seal denied", said(None));
    cases.signed("Seal", "page: a circle's seal said to be earlier", said(Some(2)));
    cases.signed("Seal", "page: a circle's seal said to be later", said(Some(8)));
}

fn expiries(cases: &mut Cases) {
    let (retention, topic) = (Setting::RetentionS, || Setting::Topic("new".into()));
    let expired = |before: &[Setting], after: &[Setting]| {
        let (mut group, expiry) = (early(), Content::Expire { before: 3, retention_s: 9 });
        before.iter().for_each(|it| _ = group.post("olga", Content::Set(it.clone())));
        group.force(group.main(), group.entry(&key("tenure 0"), group.main(), expiry), |_| {});
        after.iter().for_each(|it| _ = group.post("olga", Content::Set(it.clone())));
        group
    };
    let unset = expired(&[], &[]);
    cases.signed("Entry", "expiry: with no retention", unset.newest(1));
    cases.signed("Entry", "expiry: in a tail", following(&unset, TailMode::Full));
    cases.signed("Entry", "expiry: before a new topic", expired(&[], &[topic()]).newest(2));
    let other = expired(&[retention(Some(99))], &[retention(None)]);
    cases.signed("Entry", "expiry: after another retention was set", other.newest(3));

    let mut ended = expired(&[retention(Some(9))], &[topic(), retention(None)]);
    cases.honest("expiry: by a retention that has ended", ended.newest(3));
    cases.honest("expiry: and a tail past its retention", following(&ended, TailMode::Full));
    ended.seal_all();
    ended.release("olga");
    cases.honest("expiry: under settings that are not shown", ended.read(ended.main(), 16, 2));
}

fn policies(cases: &mut Cases) {
    let joined = |policy, is_raised: bool, later: &[Policy]| {
        let mut group = founded(policy);
        group.join("ada");
        let ban = group.entry(&key("olga"), group.main(), Content::Ban { user: id("eve") });
        group.force(group.main(), ban, |state| {
            state.roster.update(&id("ada"), |ada| ada.floor = if is_raised { 2 } else { 0 })
        });
        later.iter().for_each(|it| _ = group.post("olga", Content::Set(Setting::History(*it))));
        group.newest(9)
    };
    let (full, strict) = (Policy::Full, Policy::SinceJoin);
    cases.signed("Membership", "floor: belied by a stricter policy", joined(full, true, &[strict]));
    let twice = joined(full, true, &[full, strict]);
    cases.signed("Membership", "floor: belied by a policy that is set again", twice);
    cases.honest("floor: before its policy is set again", joined(strict, true, &[strict, full]));
    cases
        .honest("floor: before full history comes and goes", joined(strict, true, &[full, strict]));
    cases.honest("floor: none, and every change after", joined(full, false, &[full, strict, full]));
}
