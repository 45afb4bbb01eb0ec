//! How long a command waits for an operator port.

use std::net::SocketAddr;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use guildhall_flow::{UPKEEP_PERIOD, WAIT_LIMIT};

/// A command's way to one port.
#[derive(Clone, Copy)]
pub struct Line {
    pub port: SocketAddr,
    pub patience: Patience,
}

/// Why a replica has not carried out an order.
#[derive(Debug)]
pub enum Untaken {
    /// It has said no, or was never sent the order.
    Refused(String),
    /// It was sent the order, and may have begun.
    Unanswered(String),
}

impl std::fmt::Display for Untaken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self::Refused(reason) | Self::Unanswered(reason)) = self;
        formatter.write_str(reason)
    }
}

/// That of one command, for all the ports that it calls.
#[derive(Clone, Copy)]
pub struct Patience {
    /// For an answer that takes no work.
    silence: Duration,
    /// Without one, work is awaited for as long as its process answers.
    deadline: Option<Instant>,
}

impl Patience {
    /// From now on. A silent port takes only a part of `timeout`, which leaves the others theirs.
    pub fn of(timeout: Option<Duration>) -> Self {
        Self {
            silence: timeout.map_or(WAIT_LIMIT, |it| WAIT_LIMIT.min(it / 3)),
            deadline: timeout.and_then(|it| Instant::now().checked_add(it)),
        }
    }

    pub fn is_over(self) -> bool {
        self.limit(Duration::MAX).is_zero()
    }

    fn limit(self, wait: Duration) -> Duration {
        self.deadline.map_or(wait, |it| wait.min(it.saturating_duration_since(Instant::now())))
    }
}

impl Line {
    pub fn url(self, path: &str) -> String {
        format!("http://{}{path}", self.port)
    }

    /// For a request that takes no work.
    pub fn agent(self) -> ureq::Agent {
        let agent = ureq::Agent::config_builder().proxy(None).max_redirects(0);
        let limit = self.patience.limit(self.patience.silence);
        agent.http_status_as_error(false).timeout_global(Some(limit)).build().new_agent()
    }

    /// A paused process's kernel still takes connections and requests, so only an answer shows life.
    fn check_life(self) -> Result<(), String> {
        if self.patience.is_over() {
            return Err("--timeout has passed".into());
        }
        let answer = self.agent().get(self.url("/health?replica")).call();
        answer.map(drop).map_err(|error| error.to_string())
    }

    /// Makes a `call` that may take long, and gives it up once the port is silent or the time is over.
    pub fn watch<T: Send + 'static>(
        self,
        call: impl FnOnce() -> Result<T, Untaken> + Send + 'static,
    ) -> Result<T, Untaken> {
        self.check_life().map_err(Untaken::Refused)?;
        let (send, answer) = channel();
        std::thread::spawn(move || send.send(call()));
        loop {
            match answer.recv_timeout(self.patience.limit(UPKEEP_PERIOD)) {
                Err(RecvTimeoutError::Timeout) => self.check_life().map_err(Untaken::Unanswered)?,
                answer => return answer.map_err(|error| Untaken::Unanswered(error.to_string()))?,
            }
        }
    }
}
