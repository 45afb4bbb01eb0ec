//! One seed from start to verdict.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{Arc, Once};

use guildhall_host::Task;
use guildhall_protocol::PublicKey;
use tokio::time::sleep;

use crate::dice::{Dice, ms};
use crate::plan::Plan;
use crate::restores::{self, Rounds, Writers};
use crate::story::story;
use crate::tails::Progress;
use crate::{
    Cast, Report, Rule, Stage, Violation, actions, aftermath, check, dishonest, faults, handoffs,
    settle, slips, tails, tally, wire,
};

// A runtime swallows the panics of its tasks, and a log even restarts a Raft that panicked.
thread_local!(static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) });

/// Runs the world that `seed` stands for, on this thread.
pub fn run(seed: u64) -> Report {
    run_with(seed, None)
}

/// As [`run`], with much more of the action, fault or lie that the tally calls `name`.
pub fn run_focused(seed: u64, name: &str) -> Report {
    run_with(seed, Some(name))
}

/// [`run`], or [`run_focused`] if there is a `focus`.
pub fn run_with(seed: u64, focus: Option<&str>) -> Report {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let others = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.with_borrow_mut(|panics| match panics {
                Some(panics) => panics.push(panic.to_string()),
                None => others(panic),
            });
        }));
    });
    PANICS.set(Some(Vec::new()));
    let mut report =
        std::panic::catch_unwind(|| guildhall_testhost::run(Box::pin(simulate(seed, focus))))
            .unwrap_or_default();
    let panics = PANICS.take().into_iter().flatten();
    report.violations.splice(..0, panics.map(|detail| Violation { rule: Rule::Sound, detail }));
    report
}

async fn simulate(seed: u64, focus: Option<&str>) -> Report {
    match focus {
        Some("Restores") => {
            return restores::simulate(seed, Rounds::Restores, Writers::Users).await;
        }
        Some("Standbys") => {
            return restores::simulate(seed, Rounds::Standbys, Writers::Users).await;
        }
        Some("Rollbacks") => {
            return restores::simulate(seed, Rounds::Rollbacks, Writers::Users).await;
        }
        Some("Partitions") => {
            return restores::simulate(seed, Rounds::Partitions, Writers::Users).await;
        }
        _ => {}
    }
    if focus == Some("ChannelLosses") {
        let rounds = [Rounds::Restores, Rounds::Standbys, Rounds::Partitions][seed as usize % 3];
        return restores::simulate(seed, rounds, Writers::InAChannel).await;
    }
    if focus == Some("Outboxes") {
        return match seed % 3 {
            0 => story(seed, crate::outboxes::play).await,
            1 => restores::simulate(seed, Rounds::Restores, Writers::AlsoBots).await,
            _ => restores::simulate(seed, Rounds::Standbys, Writers::AlsoBots).await,
        };
    }
    if focus == Some("Replays") {
        return story(seed, crate::replays::play).await;
    }
    if let Some(name @ ("Lineups" | "LearnersAhead")) = focus {
        return story(seed, async |cast| crate::lineups::play(cast, name != "Lineups").await).await;
    }
    if focus == Some("Thieves") {
        return story(seed, crate::thieves::play).await;
    }
    if focus == Some("WakeUps") {
        return crate::story::story_on(1, seed, crate::wake_ups::play).await;
    }
    if focus == Some("Takedowns") {
        return story(seed, crate::takedowns::play).await;
    }
    let dice = Dice::new(seed);
    let mut plan = Plan::draw(&dice);
    plan.draw_uplink(&Dice::new(!seed));
    plan.draw_slips(&Dice::new(seed.rotate_left(32)));
    focus.inspect(|name| plan.focus_on(name));
    let stage = Stage::new(dice, plan);
    // Founding and registering meet lost answers and repeated requests too.
    stage.set_stormy(true);
    let mut cast = Cast::new(&stage);
    let populated = async {
        cast.populate().await?;
        actions::write_past(&cast).await
    }
    .await;
    let cast = Arc::new(cast);
    let played = match populated {
        Ok(()) => play(&cast).await,
        Err(error) => Err((Rule::Live, format!("while setting up: {error}"))),
    };
    if let Err((rule, detail)) = played {
        stage.record.violate(rule, detail);
    }
    stage.void_recanted_refusals();
    check::judge(&stage.record);
    stage.record.add("simulated seconds", stage.record.elapsed().as_secs());
    // A server and the world that it runs in hold each other.
    cast.replicas().for_each(|(operator, replica)| operator.kill(replica));
    cast.fronts.iter().for_each(|front| front.kill());
    stage.record.report()
}

async fn play(cast: &Arc<Cast>) -> Result<(), (Rule, String)> {
    let Stage { plan, record, .. } = &*cast.stage;
    let (mut storm, mut apps) = (vec![Task::spawn(faults::run(cast.clone()))], Vec::new());
    let mut progress = BTreeMap::<_, Progress>::new();
    for group in 0..plan.groups {
        storm.extend(
            plan.handoff_gap_ms
                .map(|gap_ms| Task::spawn(handoffs::run(cast.clone(), group, gap_ms))),
        );
        for user in 0..plan.users {
            storm.push(Task::spawn(actions::run(cast.clone(), group, user)));
            let progress = progress.entry((group, user)).or_default().clone();
            apps.push(Task::spawn(tails::run(cast.clone(), group, user, progress)));
        }
    }
    let _errands = dishonest::begin(cast, &mut storm);
    sleep(plan.length).await;

    tracing::info!("the faults end");
    cast.stage.set_stormy(false);
    cast.stage.set_lying(false);
    drop(storm);
    cast.operators.iter().for_each(slips::undo);
    faults::mend(cast);
    sleep(ms(wire::ECHO_MS_MAX)).await;
    // A broken promise says more than the outage that it leads to, so the checks go on.
    let live = async {
        settle::servers(cast).await?;
        settle::homes(cast).await;
        settle::users(cast, &progress).await?;
        dishonest::settle(cast).await
    };
    let live = live.await;
    drop(apps);
    if let Err((rule, detail)) = live {
        record.violate(rule, detail);
    }

    let read_at = cast.stage.time();
    let (mut histories, mut chains) = settle::histories(cast).await?;
    let mut ended = settle::disks(cast, &histories, &chains).await;
    if ended.is_ok() && cast.stage.dice.one_in(3) {
        ended = settle::reprise(cast).await;
        (histories, chains) = settle::histories(cast).await?;
    }
    check::conclude(record, &histories, &readers(cast));
    dishonest::judge(cast, &histories, &chains);
    tally::count(cast, &histories, &chains);
    ended?;
    for chain in &chains {
        let wide = histories.get(&chain.group().stream()).map_or(&[][..], |it| &it.commits);
        let wide = aftermath::replays(chain, wide, None)?;
        for (stream, history) in histories.iter().filter(|it| it.1.group == chain.group()) {
            if *stream != chain.group().stream() {
                aftermath::replays(chain, &history.commits, wide.as_ref())?;
            }
            aftermath::has_expired(&history.commits, read_at)?;
        }
    }
    aftermath::no_duty_fails(cast).await?;
    aftermath::replicas_are_alike(cast).await
}

/// Each user reads for themselves, and the home that governs nothing for its users. A dishonest
/// one is judged apart.
fn readers(cast: &Cast) -> BTreeMap<String, Vec<PublicKey>> {
    let home = cast.home().hint();
    let tenants = cast.users.iter().filter(|user| user.client.profile().home == Some(home.server));
    let mut tenants: Vec<_> = tenants.map(|user| user.client.user()).collect();
    tenants.push(cast.newcomer.public());
    let users = cast.users.iter().map(|user| (user.address.clone(), vec![user.client.user()]));
    let is_honest = !cast.stage.is_dishonest(home.server);
    users.chain(is_honest.then(|| (home.addresses[0].clone(), tenants))).collect()
}
