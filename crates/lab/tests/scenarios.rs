//! Reading scenario files, and the plans that follow from them.

use std::path::PathBuf;

use guildhall_lab::plan::{Plan, Step, StreamKind, expire, sequence};
use guildhall_lab::record::Mode;
use guildhall_lab::scenario::{Layout, Scenario};

fn text(name: &str) -> String {
    std::fs::read_to_string(directory().join(name).with_extension("toml")).unwrap()
}

fn directory() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn plan(name: &str, seed: u64, with_hidden: bool) -> Plan {
    Plan::new(&Scenario::parse(&text(name)).unwrap(), seed, with_hidden)
}

#[test]
fn every_shipped_scenario_loads() {
    let paths = walkdir::WalkDir::new(directory()).into_iter().map(|one| one.unwrap().into_path());
    let paths = Vec::from_iter(paths.filter(|path| path.is_file()));
    assert!(paths.len() >= 11);
    for path in paths {
        Scenario::load(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
    }
}

#[test]
fn clients_follow_in_the_shares_that_tails_gives() {
    let (house, smoke) = (plan("full-house-small", 1, false), plan("smoke", 1, false));
    let count = |plan: &Plan, mode| (0..100_000).filter(|it| plan.tail_mode(*it) == mode).count();
    assert!((29_000..31_000).contains(&count(&house, Mode::Messages)));
    assert!((5..50).contains(&count(&house, Mode::Full)));
    assert_eq!(count(&smoke, Mode::Full), 100_000);
}

#[test]
fn busy_channels_have_more_followers() {
    let plan = plan("channels", 1, false);
    let (mut commits, mut followers) = (vec![0; plan.streams.len()], vec![0; plan.streams.len()]);
    plan.commits.iter().for_each(|commit| commits[commit.author.stream as usize] += 1);
    (0..20_000).flat_map(|user| plan.followed(user, 0)).for_each(|it| followers[it as usize] += 1);
    let mut channels = Vec::from_iter(plan.group(0).channels.clone().map(|it| it as usize));
    channels.sort_by_key(|channel| commits[*channel]);
    let [quietest, busiest] = [0, channels.len() - 1].map(|rank| followers[channels[rank]]);
    assert!(busiest > 5 * quietest && quietest > 0, "{busiest} and {quietest}");
}

#[test]
fn a_byte_order_mark_and_windows_line_ends_are_fine() {
    let text = format!("\u{feff}{}", text("smoke").replace('\n', "\r\n"));
    assert_eq!(Scenario::parse(&text).unwrap().name, "smoke");
}

#[test]
fn a_bad_file_is_refused_by_the_name_of_its_key() {
    for (from, to, named) in [
        ("think_ms", "ponder_ms", "ponder_ms"),
        ("per_s = 200", "per_s = 200, jitter = 1", "jitter"),
        ("per_s = 200", "per_s = -1", "per_s"),
        ("per_s = 200", "per_s = nan", "per_s"),
        ("per_s = 200", "per_s = 1e9", "arrivals"),
        ("resend_share = 0.02", "resend_share = 2", "resend_share"),
        ("server:2", "server:5", "only 4 servers"),
        ("server:2", "server:0", "server:0"),
        ("move.done", "mover.done", "mover"),
        ("at_s = 4", "after = \"move.done\"", "circle"),
        ("stale = 0.5", "stale = 0.1", "locator"),
        ("members = 600", "members = 2_001", "members"),
        ("schema = 1", "schema = 2", "schema"),
        ("members = 600", "members = 600\nstandby = \"server:9\"", "standby"),
        ("at_s = 4", "at_s = 4\nrescue = true", "rescue"),
        ("replica = \"writer\"", "replica = \"front\"", "has no fronts"),
        ("[clients]", "[clients]\ntails = { heads = 0.5 }", "`tails`"),
        ("[clients]", "[clients]\ntails = { none = 1 }", "none"),
        ("kind = \"kill\"", "kind = \"old_disk\"", "image_at_s"),
        ("streams = \"circles\"", "streams = \"hidden\"", "streams"),
        ("replica = \"writer\"", "[budget]\njoin_p98_ms = 1", "join_p98_ms"),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text("smoke").replace(from, to)).unwrap();
        let error = Scenario::load(file.path()).unwrap_err().to_string();
        assert!(error.contains(named), "{to}: {error}");
    }
}

#[test]
fn a_plan_depends_on_the_seed_alone() {
    let [first, again, other] = [1, 1, 2].map(|seed| plan("smoke", seed, false));
    assert_eq!((&first.commits, &first.joins), (&again.commits, &again.joins));
    assert_eq!(first.history(3), again.history(3));
    assert_ne!(first.joins, other.joins);
}

#[test]
fn a_plan_has_the_sizes_that_its_scenario_asks_for() {
    let plan = plan("smoke", 1, false);
    let sizes = Vec::from_iter(plan.streams.iter().map(|stream| stream.members.len()));
    assert_eq!((sizes.len(), &sizes[..4], sizes[25]), (26, &[600, 200, 100, 67][..], 8));
    assert_eq!(plan.streams.iter().map(|stream| stream.history_commits).sum::<u64>(), 10_000);
    let count =
        |wanted: fn(&Step) -> bool| plan.history(0).iter().filter(|step| wanted(step)).count();
    assert_eq!(count(|step| matches!(step, Step::Join(_))), 599);
    assert_eq!(count(|step| matches!(step, Step::Message(_) | Step::Set(_))), 3_000);
    assert_eq!(count(|step| *step == Step::Seal), 1);
    let joiners = std::collections::BTreeSet::from_iter(plan.joins.iter().map(|join| join.user));
    assert_eq!(joiners.len(), 500);
    assert!(plan.members(0).iter().all(|member| !joiners.contains(member)));
}

#[test]
fn twin_plans_differ_only_in_what_is_hidden() {
    let (a, b) = (plan("twins", 8, false), plan("twins", 8, true));
    let visible =
        b.commits.iter().filter(|one| b.stream(one.author.stream).kind != StreamKind::Hidden);
    assert_eq!(a.commits, Vec::from_iter(visible.copied()));
    assert_eq!((&a.joins, &a.churn, &a.groups[0].pool), (&b.joins, &b.churn, &b.groups[0].pool));
    assert_eq!((a.streams.len(), b.streams.len()), (4, 254));
    assert!(
        b.streams[4..]
            .iter()
            .flat_map(|one| &one.members)
            .all(|user| b.groups[0].pool.contains(user))
    );
}

#[test]
fn every_layout_expires_its_share() {
    let messages = Vec::from_iter((0..40_000).map(|index| index * 2));
    for layout in [Layout::Oldest, Layout::Newest, Layout::Scattered, Layout::Runs] {
        let ranges = expire(&mut sequence(1, "test", 0), &messages, 0.25, layout);
        assert!(ranges.is_sorted_by(|left, right| left.end <= right.start));
        let expired = ranges.into_iter().flatten().filter(|position| position % 2 == 0);
        assert_eq!(expired.count(), 10_000, "{layout:?}");
    }
}
