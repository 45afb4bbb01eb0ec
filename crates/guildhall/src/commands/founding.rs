//! Founding a group, so that a repeat after a failure finishes the same one.

use guildhall_client::{Client, Error, Group};
use guildhall_protocol::{Charter, Content, GroupId, Hint, Policy, Signed, Tag, hash};

use crate::account::Account;
use crate::failure::{Failure, Kind, Outcome};
use crate::store::{Claim, Store};

/// The charters that have been sent to one server, each with the name and policy asked for.
type Begun = Vec<((String, Policy), Signed<Charter>)>;

/// A saved charter, which no other command takes while this one runs.
struct Founding {
    charter: Signed<Charter>,
    is_repeat: bool,
    claim: Claim,
}

impl Founding {
    /// Takes up what an earlier command has left, or saves a new charter.
    fn begin(store: &Store, fresh: Signed<Charter>, asked: (String, Policy)) -> Outcome<Self> {
        store.update_unanswered(&file_of(&fresh), |begun: &mut Begun| {
            let earlier = begun.iter().filter(|(other, _)| *other == asked).map(|(_, it)| it);
            for charter in Vec::from_iter(earlier.chain([&fresh]).cloned()) {
                if let Some(claim) = store.claim(hash(Tag::Charter, &charter))? {
                    let is_repeat = charter != fresh;
                    begun.extend((!is_repeat).then(|| (asked, fresh.clone())));
                    return Ok(Self { charter, is_repeat, claim });
                }
            }
            unreachable!("nobody else has the fresh charter")
        })?
    }

    fn end(self, store: &Store) -> Outcome {
        let forget = |begun: &mut Begun| begun.retain(|(_, other)| *other != self.charter);
        store.update_unanswered(&file_of(&self.charter), forget)?;
        self.claim.end()
    }
}

fn file_of(charter: &Signed<Charter>) -> String {
    format!("charters-{}", charter.value.server)
}

/// Founds a group. Its charter is saved until that is done.
pub async fn found(
    account: &mut Account,
    client: &Client,
    server: &Hint,
    name: &str,
    history: Policy,
) -> Outcome<GroupId> {
    Content::Create { name: name.into(), history, profile: client.profile() }
        .check_size()
        .map_err(Error::from)?;
    let (founding, group) = loop {
        let fresh = client.charter_for(server.server, history);
        let founding = Founding::begin(&account.store, fresh, (name.into(), history))?;
        let group = client.chartered(server, founding.charter.clone()).await.map_err(repeat)?;
        if !founding.is_repeat || !is_in_use(&group).await.map_err(repeat)? {
            break (founding, group);
        }
        founding.end(&account.store)?;
    };
    if founding.is_repeat {
        forget_lapsed(account, client, &founding.charter.value, group.id())?;
    }
    let group = account.open(client, group.id(), || group)?;
    account.name_group(name, 0);
    group.create(name, history).await.map_err(|error| match error {
        // No repeat gets past it, and the server drops a group that has no commit.
        Error::Blocked { .. } => error.into(),
        _ => repeat(Failure::from(error).after_change()),
    })?;
    // Until the group is saved, only the charter leads to it.
    if let Err(failure) = account.save().and_then(|()| founding.end(&account.store)) {
        account.output.warn(format_args!("the founding is not noted as done: {}", failure.cause));
    }
    if let Err(error) = group.protect_ownership().await {
        account.output.warn(format_args!("your recovery key does not own the group yet: {error}"));
    }
    Ok(group.id())
}

/// Forgets the id that an earlier try got for `charter`, if the server has given up waiting for its
/// first commit, and has founded `present` in its place.
fn forget_lapsed(
    account: &Account,
    client: &Client,
    charter: &Charter,
    present: GroupId,
) -> Outcome {
    for (id, _) in account.store.groups()? {
        if let Ok(Some(saved)) = account.store.group(id)
            && id != present
            && saved.named_at == 0
            && client.restore(saved.state).chain().is_some_and(|it| it.charter() == charter)
        {
            account.store.forget_group(id)?;
        }
    }
    Ok(())
}

/// Whether more than its founding has happened to a group, so that it is no new one any more.
async fn is_in_use(group: &Group) -> Result<bool, Error> {
    if group.chain().is_some_and(|chain| chain.records().len() > 1) {
        return Ok(true);
    }
    match group.snapshot().await {
        Ok(snapshot) => Ok(snapshot.streams().iter().map(|it| it.indexes().end.0).sum::<u64>() > 1),
        Err(Error::NotMember) => Ok(false),
        Err(error) => Err(error),
    }
}

fn repeat(failure: impl Into<Failure>) -> Failure {
    let failure = failure.into();
    match failure.kind {
        Kind::Unreachable | Kind::OutcomeUnknown => {
            failure.next("repeat this command, which finishes the same group")
        }
        _ => failure,
    }
}
