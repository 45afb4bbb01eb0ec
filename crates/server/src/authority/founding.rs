//! How a server comes to govern a new group, and how it finds that it should not govern one.

use std::sync::Arc;

use futures::future::try_join_all;
use guildhall_protocol::verify::check_statement;
use guildhall_protocol::{
    Chain, ChainPart, Charter, Frame, Genesis, GroupId, Problem, SecretKey, Signed, Statement,
    Tagged,
};

use super::Load;
use crate::Server;
use crate::answer::{Answer, bad_request};
use crate::history::{ReadError, Reader};
use crate::machine::{Command, Halt, Known, Outcome, TenureId};
use crate::shard::Shard;
use crate::space::{COMMAND_BYTES, Floor};

impl Server {
    pub(crate) async fn found(&self, charter: Signed<Charter>) -> Answer<Frame> {
        if !self.config.can_govern() || !self.config.groups.admits(&charter.value.owner) {
            return Err(Problem::NotAllowed.into());
        }
        let _ticket = self.admission.admit(vec![Load::Errands])?;
        // Copies of one request must meet in one log, which takes only the first.
        let log = self.config.log_of(GroupId(charter.value.digest().0));
        let (key, chain) = loop {
            let key = SecretKey::from_seed(self.host.random.bytes());
            let chain =
                Chain::found(Genesis::sign(charter.clone(), key.public(), &self.config.key));
            let chain = chain.map_err(|error| bad_request(&error.to_string()))?;
            if self.config.log_of(chain.group()) == log {
                break (key, Arc::new(chain));
            }
        };
        let mut founded = self.founded_by(charter.clone()).await?;
        if founded.is_none() {
            let _booking = self.space.book(Floor::Additions, COMMAND_BYTES).await?;
            let known = Known { chain, card: None };
            founded = match self.shards[log]
                .propose(&Command::Found { known: known.clone(), key })
                .await?
            {
                Outcome::Done => Some(Arc::new(known)),
                _ => self.founded_by(charter).await?,
            };
        }
        Ok(Frame::Chain(self.chain_part(&*founded.ok_or(Problem::Unavailable)?, 0)))
    }

    /// The group that `charter` has founded. A genesis is public, so anyone can send it again.
    async fn founded_by(&self, charter: Signed<Charter>) -> Answer<Option<Arc<Known>>> {
        let views = try_join_all(self.shards.iter().map(Shard::confirmed_view)).await?;
        Ok(views.iter().find_map(|view| view.directory.founded_by(&charter.value)).cloned())
    }

    /// Takes what a reader has seen of this group. Only the authority's own signatures count, and
    /// the answer is the same whatever they show.
    pub(crate) async fn witness(
        self: &Arc<Self>,
        group: GroupId,
        part: ChainPart,
        statement: Option<Signed<Statement>>,
    ) -> Answer<Frame> {
        let _ticket = self.admission.admit(vec![Load::Errands])?;
        let shard = self.shard(group);
        shard.log.confirm().await?;
        let ours = self.known(group).ok_or(Problem::UnknownGroup)?;
        if let Some(better) =
            Known::from_part(Some(&ours), group, &part).and_then(|shown| ours.improved_by(&shown))
        {
            self.file(&better).await?;
        }
        if let Some(statement) =
            statement.as_ref().and_then(|signed| check_statement(&ours.chain, signed).ok())
        {
            let id = TenureId { group, number: statement.tenure };
            if self.lacks(id, statement.clone()).await? {
                tracing::error!(%group, "stopping the group: this server has lost commits that it signed");
                shard.propose(&Command::Halt { tenure: id, halt: Halt::LostCommits }).await?;
            }
        }
        Ok(Frame::Done)
    }

    /// Whether the tenure governs here without a commit that `shown` vouches for. The view must be
    /// confirmed.
    async fn lacks(self: &Arc<Self>, id: TenureId, shown: Statement) -> Result<bool, ReadError> {
        let Some(cut) = self.seat(id).glance().filter(|cut| cut.group.charge.governs()) else {
            return Ok(false);
        };
        let heads = Vec::from_iter(
            shown.commits().filter(|head| !cut.group.may_have_erased(head, &shown, cut.time)),
        );
        let lacks_any = move |archive: &_, reach| {
            for head in heads {
                let stream = cut
                    .group
                    .streams
                    .get(&head.stream)
                    .filter(|stream| head.position < stream.size());
                let id = stream.map(|stream| Reader::new(stream, archive, reach).id(head.position));
                if id.transpose()? != Some(head.id) {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        self.shard(id.group).holdings.read_at_leisure(lacks_any).await
    }
}
