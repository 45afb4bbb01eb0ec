//! One long fault under all the users of a home, each with a tail and now and then a write.
//!
//! Their links name three more homes, so a client that asks everyone has many to ask.

use std::sync::Arc;
use std::time::Duration;

use guildhall_client::{Group, View};
use guildhall_host::Task;
use tokio::time::{Instant, sleep};

use crate::dice::{Dice, ms, seconds};
use crate::operator::Operator;
use crate::plan::Plan;
use crate::stampede::follow;
use crate::{Cast, Stage};

const USERS: usize = 100;
/// One of them writes this often.
const WRITE_GAP: Duration = ms(500);
const FAULT: Duration = seconds(60);
const BLINK: Duration = seconds(15);
/// Within this long of the fault's end, everyone is back at their home.
const AFTER: Duration = seconds(70);
const SAMPLE_GAP: Duration = ms(100);

/// What goes wrong, for a minute unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Nothing does.
    None,
    /// The home's three replicas are down.
    HomeDown,
    /// They are paused.
    HomePaused,
    /// They cannot reach the authority, which is well.
    HomeCutOff,
    /// The authority's replicas are down.
    AuthorityDown,
    /// They are paused.
    AuthorityPaused,
    /// They are paused for 15 s only, just after every user has begun a write. So they come back
    /// while those are about to run out of time.
    AuthorityBlinks,
}

/// What a [`Trouble`] led to. Each figure is for one user, on average.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Crowd {
    /// Connections to any server, at the worst moment.
    pub held: f64,
    /// Those to the authority.
    pub held_at_authority: f64,
    /// Connections to any server at the fault's end.
    pub held_lastingly: f64,
    /// Connections at the end, once all is well again.
    pub held_after: f64,
    /// Connections that the authority was asked for, in all.
    pub handshakes: f64,
    /// Requests that came to it by them.
    pub requests: f64,
    /// Those to the authority 10 s after it.
    pub left_at_authority: f64,
    /// The share of the writes that failed.
    pub failed: f64,
}

/// Runs the crowd through `trouble`, on this thread.
pub fn crowd(seed: u64, trouble: Trouble) -> Crowd {
    guildhall_testhost::run(async {
        let dice = Dice::new(seed);
        let spot_check_after = seconds(60);
        let plan = Plan { circles: 0, delay_max: ms(20), spot_check_after, ..Plan::calm(&dice) };
        let mut cast = Cast::new(&Stage::new(dice, plan));
        cast.populate().await.expect("nothing has failed yet");
        let home = |name| Operator::new(&cast.stage, name, 3, None);
        let homes = ["large-", "hint-a-", "hint-b-", "hint-c-"].map(home);
        homes.iter().for_each(|home| home.replicas().for_each(|replica| home.start(replica)));
        let figures = play(&cast, &homes, trouble).await;
        // A server and the world that it runs in hold each other.
        cast.replicas().for_each(|(operator, replica)| operator.kill(replica));
        homes.iter().for_each(|home| home.replicas().for_each(|replica| home.kill(replica)));
        figures
    })
}

async fn play(cast: &Cast, homes: &[Arc<Operator>], trouble: Trouble) -> Crowd {
    let (stage, mut link) = (&cast.stage, cast.groups[0].link.clone());
    let authority = cast.operator(link.hints[0].server);
    link.hints.truncate(1);
    link.hints.extend(homes[1..].iter().map(|home| home.hint()));
    let names = Vec::from_iter((0..USERS).map(|index| format!("resident{index}")));
    let (mut groups, mut tails) = (Vec::new(), Vec::new());
    for name in &names {
        let client = cast.client(name, &stage.dice.key(), Some(homes[0].hint()), None);
        client.register(name).await.expect("nothing has failed yet");
        let view = View { first_screen: 1, ..View::default() };
        let session = client.join(&link, &view).await.expect("nothing has failed yet");
        groups.push(session.group().clone());
        tails.push(Task::spawn(follow(session)));
    }
    stage.world.set_handshake_price(12);
    let key = authority.hint().server.0;
    let totals = || {
        let sockets = stage.sockets.lock();
        [&sockets.dialled, &sockets.calls].map(|counts| counts.get(&key).copied().unwrap_or(0))
    };
    let held = || {
        let sockets = stage.sockets.lock();
        let all = || names.iter().flat_map(|name| sockets.of(name));
        [all().count(), all().filter(|it| **it == key).count()].map(|it| it as f64 / USERS as f64)
    };
    let (before, began, mut figures) = (totals(), Instant::now(), Crowd::default());
    let is_brief = trouble == Trouble::AuthorityBlinks;
    let fault = if is_brief { BLINK } else { FAULT };
    let writes = tokio::spawn(write(stage.clone(), groups, is_brief));
    trouble.strike(stage, &homes[0], authority);
    let mut is_mended = false;
    while began.elapsed() < fault + AFTER {
        sleep(SAMPLE_GAP).await;
        let [all, at_authority] = held();
        figures.held = figures.held.max(all);
        figures.held_at_authority = figures.held_at_authority.max(at_authority);
        if began.elapsed() <= fault + seconds(10) {
            figures.left_at_authority = at_authority;
        }
        if began.elapsed() >= fault && !std::mem::replace(&mut is_mended, true) {
            figures.held_lastingly = all;
            stage.world.heal();
            for operator in [&homes[0], authority] {
                operator.replicas().for_each(|replica| operator.node(replica).resume());
                operator.replicas().for_each(|replica| operator.start(replica));
            }
        }
    }
    let [handshakes, requests] = [0, 1].map(|at| (totals()[at] - before[at]) as f64 / USERS as f64);
    let failed = writes.await.expect("a write does not panic");
    Crowd { held_after: held()[0], handshakes, requests, failed, ..figures }
}

/// Writes for as long as the fault lasts, or everyone within 4 s. Returns the share that failed.
async fn write(stage: Arc<Stage>, groups: Vec<Group>, is_rush: bool) -> f64 {
    let (mut writes, steady) = (Vec::new(), (FAULT.as_millis() / WRITE_GAP.as_millis()) as usize);
    for index in 0..if is_rush { USERS } else { steady } {
        sleep(if is_rush { ms(40) } else { WRITE_GAP }).await;
        let group = if is_rush { groups[index].clone() } else { stage.dice.pick(&groups) };
        writes.push(tokio::spawn(async move { group.send_text(group.id().stream(), "hi").await }));
    }
    let writes = futures::future::join_all(writes).await;
    writes.iter().filter(|write| !matches!(write, Ok(Ok(_)))).count() as f64 / writes.len() as f64
}

impl Trouble {
    fn strike(self, stage: &Stage, home: &Operator, authority: &Operator) {
        let victim = match self {
            Self::AuthorityDown | Self::AuthorityPaused | Self::AuthorityBlinks => authority,
            _ => home,
        };
        for replica in victim.replicas() {
            let node = victim.node(replica);
            match self {
                Self::None => {}
                Self::HomeDown | Self::AuthorityDown => victim.kill(replica),
                Self::HomePaused | Self::AuthorityPaused | Self::AuthorityBlinks => node.pause(),
                Self::HomeCutOff => {
                    let far = authority.hint().addresses;
                    far.iter().for_each(|address| stage.world.cut(node.address(), address));
                }
            }
        }
    }
}
