//! What the lab asks of replicas' operator ports. No gate rests on the answers.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_protocol::GroupId;
use guildhall_server::Status;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::{Cluster, POLL, replicas};
use crate::network::ReplicaId;
use crate::plan::ServerNumber;

/// A frozen replica accepts connections and says nothing.
const PATIENCE: Duration = Duration::from_secs(1);
const RESPONSE_BYTES_MAX: u64 = 16 << 20;

impl Cluster {
    async fn get(&self, id: ReplicaId, path: &str) -> Option<String> {
        let get = async {
            let mut socket = TcpStream::connect(self.network.addresses.operator(id)).await?;
            socket
                .write_all(format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").as_bytes())
                .await?;
            let mut response = String::new();
            socket.take(RESPONSE_BYTES_MAX).read_to_string(&mut response).await.map(|_| response)
        };
        let response = timeout(PATIENCE, get).await.ok()?.ok()?;
        Some(response.split_once("\r\n\r\n")?.1.into())
    }

    async fn status<T: serde::de::DeserializeOwned>(&self, id: ReplicaId) -> Option<T> {
        serde_json::from_str(&self.get(id, "/status").await?).ok()
    }

    /// The replica's counters with these names, which count from its start.
    pub async fn counters<const N: usize>(
        &self,
        id: ReplicaId,
        names: [&str; N],
    ) -> Option<[u64; N]> {
        let metrics = self.get(id, "/metrics").await?;
        let value = |name| {
            let parse = |line: &str| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok();
            metrics.lines().find_map(parse)
        };
        names.into_iter().map(value).collect::<Option<Vec<_>>>()?.try_into().ok()
    }

    pub async fn is_serving(&self, id: ReplicaId) -> bool {
        self.status::<serde_json::Value>(id).await.is_some_and(|status| status["serving"] == true)
    }

    /// The replica that leads the log of `group`, or the first log. `None` if none does in time.
    pub async fn writer(
        &self,
        server: ServerNumber,
        group: Option<GroupId>,
        limit: Duration,
    ) -> Option<usize> {
        let due = Instant::now() + limit;
        while Instant::now() < due {
            let ask = async |id| (id, self.status::<Status>(id).await);
            let mut answers = FuturesUnordered::from_iter(replicas(&self.plan, server).map(ask));
            while let Some((id, status)) = answers.next().await {
                let Some(Status { logs, .. }) = status else { continue };
                let log =
                    logs.get(group.map_or(0, |group| usize::from(group.0[0])) % logs.len().max(1));
                if log.is_some_and(|log| log.available && log.leader == Some(id.replica)) {
                    return Some(id.replica);
                }
            }
            sleep(POLL).await;
        }
        None
    }
}
