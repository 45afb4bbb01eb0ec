//! Requests whose answers are wanted as bytes, unverified.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_client::{CallError, Link};
use guildhall_host::{Frames, Lane, Net, Route, SystemRandom};
use guildhall_protocol::{Ask, Frame, Hint, Operation, Problem, Request, decode};

use super::World;
use crate::plan::{GroupNumber, MILLISECOND, UserNumber};

/// How long after its scheduled time an entry or a request stays good.
pub const VALID_S: u32 = 120;
const PREFIX_BYTES: usize = 4;
const RETRY_AFTER: i64 = 50 * MILLISECOND;

/// Decodes a frame that has its length before it.
pub fn frame(prefixed: &[u8]) -> Option<Frame> {
    decode(prefixed.get(PREFIX_BYTES..)?).ok()
}

/// One user's line to one server about one tenure of a group.
pub struct Line<'a> {
    pub world: &'a World,
    pub link: Link,
    pub user: UserNumber,
    pub group: GroupNumber,
    pub tenure: u32,
    /// The server is asked as the user's home.
    pub as_home: bool,
}

impl<'a> Line<'a> {
    /// Straight to `server`, as the authority of `tenure`.
    pub fn new(
        world: &'a World,
        user: UserNumber,
        (group, tenure): (GroupNumber, u32),
        server: &Hint,
    ) -> Self {
        let net = Arc::new(world.net(world.plan.federation.home(user)));
        Self::over(net, world, user, (group, tenure), server)
    }

    pub fn over(
        net: Arc<dyn Net>,
        world: &'a World,
        user: UserNumber,
        (group, tenure): (GroupNumber, u32),
        server: &Hint,
    ) -> Self {
        Self {
            world,
            link: Link::new(server, net, Arc::new(SystemRandom)),
            user,
            group,
            tenure,
            as_home: false,
        }
    }

    pub fn request(&self, operation: Operation) -> Request {
        let (world, key) = (self.world, self.world.keys.user(self.user));
        let secret = rand::random();
        let record =
            world.governance_of(self.group).read().chain.tenure(self.tenure).map(|it| it.record);
        let ask = key.sign(Ask {
            group: world.group_id(self.group),
            tenure: self.tenure,
            record: record.filter(|_| !self.as_home),
            user: key.public(),
            via: self.as_home.then(|| self.link.server()),
            nonce: Ask::nonce_of(&secret),
            expires: world.clock.wall(world.clock.now()) + VALID_S,
            operation,
            certificate: None,
            extensions: <_>::default(),
        });
        Request::for_ask(&key, ask, secret)
    }

    pub async fn send_once(&self, request: &Request) -> Result<(Bytes, Frames), CallError> {
        let is_bulk = matches!(request.ask(), Some(ask)
            if matches!(ask.value.operation, Operation::Read(_) | Operation::List { .. }));
        let lane = if is_bulk { Lane::History } else { Lane::Live };
        self.link.call(Route::Client, lane, request.to_bytes()).await
    }

    /// Repeats the request while the server is out of reach or busy, for one deadline at most.
    pub async fn send(&self, request: &Request) -> Option<(Bytes, Frames)> {
        let clock = &self.world.clock;
        let repeat = async {
            loop {
                match self.send_once(request).await {
                    Ok(answer)
                        if !matches!(Frame::problem(&answer.0), Some(Problem::Busy { .. })) =>
                    {
                        return answer;
                    }
                    _ => clock.sleep_until(clock.now() + RETRY_AFTER).await,
                }
            }
        };
        tokio::time::timeout(super::clock::duration(self.world.deadline()), repeat).await.ok()
    }
}
