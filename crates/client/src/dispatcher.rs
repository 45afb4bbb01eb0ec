//! Runs a client's router: gives it the time and chance, and hands on what it decides.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use guildhall_host::{Random, Task};
use guildhall_link::Link;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::router::{Decision, Event, Id, Kind, Ms, News, Outcome, Router, Way};

pub(crate) type Inbox = UnboundedReceiver<Decision>;

/// The one owner of a client's connections.
pub(crate) struct Dispatcher {
    home: Option<Arc<Link>>,
    random: Arc<dyn Random>,
    epoch: Instant,
    state: Mutex<State>,
    /// The group whose check has yet to hear from a home that is likely to speak.
    unheard: watch::Sender<Option<Id>>,
}

struct State {
    router: Router,
    last_id: Id,
    /// Of each request, and of each group's errands.
    inboxes: BTreeMap<Id, UnboundedSender<Decision>>,
    /// The link by which each group last called its authority.
    direct: BTreeMap<Id, Arc<Link>>,
    is_home_silent: bool,
    timer: Option<(Ms, Task)>,
}

/// A request's or a tail's place with the router, until it is dropped.
pub(crate) struct Ticket {
    dispatcher: Arc<Dispatcher>,
    group: Id,
    request: Id,
    inbox: Inbox,
}

pub(crate) fn millis(time: Duration) -> Ms {
    time.as_millis().min(u128::from(u32::MAX) << 8) as Ms
}

impl Dispatcher {
    pub fn new(home: Option<Arc<Link>>, random: Arc<dyn Random>, outage_limit: Duration) -> Self {
        let router = Router::new(home.is_some(), millis(outage_limit));
        let (last_id, inboxes, direct, is_home_silent, timer) = Default::default();
        let state = Mutex::new(State { router, last_id, inboxes, direct, is_home_silent, timer });
        Self { home, random, epoch: Instant::now(), state, unheard: watch::Sender::new(None) }
    }

    pub fn new_id(&self) -> Id {
        let last = &mut self.state.lock().last_id;
        *last += 1;
        *last
    }

    /// Where the decisions for `id` will come, unless someone is reading them already.
    pub fn inbox(&self, id: Id) -> Option<Inbox> {
        let inboxes = &mut self.state.lock().inboxes;
        inboxes.get(&id).is_none_or(UnboundedSender::is_closed).then(|| {
            let (sender, inbox) = unbounded();
            inboxes.insert(id, sender);
            inbox
        })
    }

    pub fn begin(
        self: &Arc<Self>,
        group: Id,
        request: Id,
        kind: Kind,
        limit: Option<Ms>,
    ) -> Ticket {
        let inbox = self.inbox(request).expect("the id is new");
        self.tell(group, Event::Begin { request, kind, limit });
        Ticket { dispatcher: self.clone(), group, request, inbox }
    }

    /// When `request` fails, as things stand.
    pub fn deadline(&self, group: Id, request: Id) -> Option<Instant> {
        let deadline = self.state.lock().router.deadline(group, request)?;
        self.epoch.checked_add(Duration::from_millis(deadline))
    }

    pub fn tell(self: &Arc<Self>, group: Id, event: Event) {
        let state = &mut *self.state.lock();
        let (now, random) = (millis(self.epoch.elapsed()), u16::from_le_bytes(self.random.bytes()));
        let (decisions, wake) = state.router.handle((now, random), group, event);
        match event {
            Event::Call { way: Way::Home, news: News::Silent, .. } => state.is_home_silent = true,
            Event::Checked { outcome } => {
                state.is_home_silent = outcome == Outcome::Silent;
                self.heard_home(group);
            }
            Event::End { request } => drop(state.inboxes.remove(&request)),
            Event::Forget => drop(state.inboxes.remove(&group)),
            _ => {}
        }
        for (group, decision) in decisions {
            self.hand_on(state, group, decision);
        }
        if event == Event::Forget {
            state.direct.remove(&group);
        }
        state.timer.take_if(|(_, task)| task.0.is_finished());
        // An early tick does no harm, so most requests set no timer.
        if let Some(wake) = wake.filter(|wake| state.timer.as_ref().is_none_or(|it| *wake < it.0))
            && tokio::runtime::Handle::try_current().is_ok()
        {
            let (due, this) = (self.epoch + Duration::from_millis(wake), Arc::downgrade(self));
            let tick = async move {
                sleep_until(due).await;
                let Some(this) = this.upgrade() else { return };
                let _fired = this.state.lock().timer.take();
                this.tell(0, Event::Tick);
            };
            state.timer = Some((wake, Task::spawn(tick)));
        }
    }

    fn hand_on(&self, state: &mut State, group: Id, decision: Decision) {
        let to = match decision {
            Decision::Close { way: Way::Home } => {
                return self.home.iter().for_each(|home| home.close(None));
            }
            Decision::Close { way: Way::Direct } => {
                let link = state.direct.remove(&group);
                return link.iter().for_each(|link| self.close_unused(state, link));
            }
            Decision::Send { request, .. }
            | Decision::Recall { request }
            | Decision::Fail { request }
            | Decision::Reopen { request } => request,
            Decision::Check { .. } => {
                self.unheard.send_replace((!state.is_home_silent).then_some(group));
                group
            }
            _ => group,
        };
        state.inboxes.get(&to).map(|inbox| inbox.unbounded_send(decision));
    }

    /// Notes that `group` calls its authority by `link`, and no longer by any other.
    pub fn go_direct(&self, group: Id, link: &Arc<Link>) {
        let state = &mut *self.state.lock();
        let former = state.direct.insert(group, link.clone());
        former.iter().for_each(|former| self.close_unused(state, former));
    }

    /// Closes the connections of a link that was needed for one call.
    pub fn release(&self, link: &Arc<Link>) {
        self.close_unused(&self.state.lock(), link);
    }

    fn close_unused(&self, state: &State, link: &Arc<Link>) {
        link.close_beside(self.home.iter().chain(state.direct.values()).map(|it| &**it));
    }

    /// Notes that the home has said all that it knows of the chain of `group`.
    pub fn heard_home(&self, group: Id) {
        self.unheard.send_if_modified(|it| it.take_if(|unheard| *unheard == group).is_some());
    }

    /// Returns once a check of the home can no longer show a direct answer to be a former authority's.
    pub async fn until_home_is_heard(&self, group: Id) {
        let _ = self.unheard.subscribe().wait_for(|unheard| *unheard != Some(group)).await;
    }
}

impl Ticket {
    pub fn tell(&self, way: Way, news: News) {
        self.dispatcher.tell(self.group, Event::Call { request: self.request, way, news });
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Decision {
        self.inbox.next().await.expect("the sender goes only with the ticket")
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.dispatcher.tell(self.group, Event::End { request: self.request });
    }
}
