//! Gathers a group's spot checks, so that its authority's cost for them goes by homes, and little by readers.
//!
//! The first goes at once. Those that follow leave together, when they fill a request or the period is over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use guildhall_machine::TenureId;
use guildhall_protocol::{Frame, Hash, Problem, PublicKey};
use guildhall_serving::Serving;
use guildhall_trunk::{CHECKS_MAX, Class, Down, Passed, Up};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::upstream::Upstream;

const PERIOD: Duration = Duration::from_secs(1);
/// So many channels count as one more check, which bounds a request's size.
const CHANNELS_PER_CHECK: usize = 16;

/// With the record that began it.
type Tenure = (TenureId, Hash);

struct Check {
    passed: Arc<Passed>,
    user: PublicKey,
    deadline: Instant,
    answer: oneshot::Sender<Result<Bytes, Problem>>,
}

/// See the module.
pub(crate) struct Checks {
    serving: Arc<Serving>,
    /// The way to the task that gathers for each tenure, while there is one.
    tasks: Mutex<BTreeMap<Tenure, UnboundedSender<Check>>>,
}

impl Checks {
    pub fn new(serving: Arc<Serving>) -> Arc<Self> {
        Arc::new(Self { serving, tasks: Mutex::default() })
    }

    /// The answer to a [check](Passed::is_check), as [`Upstream::call`] gives it.
    pub async fn pass(
        self: &Arc<Self>,
        (tenure, upstream): (Tenure, &Arc<Upstream>),
        (user, deadline): (PublicKey, Instant),
        passed: Arc<Passed>,
    ) -> Result<Bytes, Problem> {
        let (answer, answered) = oneshot::channel();
        let begin = || {
            let (sender, checks) = unbounded();
            self.serving.spawn(self.clone().gather(tenure, upstream.clone(), checks));
            sender
        };
        let check = Check { passed, user, deadline, answer };
        drop(self.tasks.lock().entry(tenure).or_insert_with(begin).unbounded_send(check));
        answered.await.or(Err(Problem::Unavailable))?
    }

    /// Ends after a period with no check.
    async fn gather(
        self: Arc<Self>,
        tenure: Tenure,
        upstream: Arc<Upstream>,
        mut checks: UnboundedReceiver<Check>,
    ) {
        let mut due = Instant::now();
        loop {
            let (mut gathered, mut weight) = (Vec::new(), 0);
            while weight < CHECKS_MAX
                && let Ok(Some(check)) = timeout_at(due, checks.next()).await
            {
                let ask = check.passed.request.ask().map(|it| &it.value.operation);
                weight += 1 + ask.map_or(0, |it| it.channels().len()) / CHANNELS_PER_CHECK;
                gathered.push(check);
            }
            if gathered.is_empty() {
                let mut all = self.tasks.lock();
                match tokio::task::unconstrained(checks.next()).now_or_never().flatten() {
                    Some(check) => gathered.push(check),
                    None => return drop(all.remove(&tenure)),
                }
            }
            self.serving.spawn(send(tenure, upstream.clone(), gathered));
            due = Instant::now() + PERIOD;
        }
    }
}

/// It is given up once all their users have gone.
async fn send((id, record): Tenure, upstream: Arc<Upstream>, mut checks: Vec<Check>) {
    checks.retain(|check| !check.answer.is_closed());
    let Some((first, more)) = checks.split_first() else { return };
    let deadline = more.iter().map(|it| it.deadline).fold(first.deadline, Instant::max);
    let up = Up::Pass {
        tenure: id.number,
        record: Some(record),
        time_left_ms: deadline.duration_since(Instant::now()).as_millis() as u32,
        request: first.passed.clone(),
        held: None,
        opening: None,
        card: None,
        more: more.iter().map(|it| it.passed.clone()).collect(),
    };
    let (class, count) = (Class::Check(first.user), checks.len());
    let answer = tokio::select! {
        biased;
        answer = upstream.call(class, &up) => answer,
        _ = join_all(checks.iter_mut().map(|it| it.answer.closed())) => return,
    };
    let answers = match answer.as_deref().map(Down::from_prefixed) {
        Ok(Some(Down::Checked(frames))) if frames.len() == count => {
            let answer = |frame: Bytes| match Frame::is_whole(&frame) {
                true => Ok(frame),
                false => Err(Problem::Unavailable),
            };
            frames.into_iter().map(answer).collect()
        }
        _ => vec![answer; count],
    };
    checks.into_iter().zip(answers).for_each(|(check, answer)| drop(check.answer.send(answer)));
}
