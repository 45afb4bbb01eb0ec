//! The invites that a link stands for, or the id of one of them.

use guildhall_client::Error;
use guildhall_protocol::limits::LISTING_ROWS_MAX;
use guildhall_protocol::verify::Rows;
use guildhall_protocol::{
    Content, FORMAT_4, Invite, InviteLink, InviteTag, MapName, PublicKey, StreamId, Window,
    invite_tag,
};

use crate::failure::{Failure, Outcome};
use crate::visit::Visit;

fn is_link(invite: &str) -> bool {
    invite.contains(':')
}

/// The stream and the key of each invite in a link. For an id, that invite and the rest of its link
/// in the user's streams.
pub async fn named_invites(visit: &Visit, wanted: &str) -> Outcome<Vec<(StreamId, PublicKey)>> {
    if is_link(wanted) {
        let link: InviteLink = wanted.parse()?;
        if link.group != visit.group.id() {
            return Err(
                Failure::usage("that link is to another group").next("see `guildhall group list`")
            );
        }
        if let Some(pass) = &link.pass {
            let invite = pass.proofs.iter().find(|it| it.stream == visit.stream);
            let id = invite.map_or("from `invite list`".into(), |it| it.invite.to_string());
            let cause = "that is a pass, and this would act on its whole link and all other passes";
            return Err(Failure::usage(cause).next(format_args!(
                "to keep its user out, run `guildhall ban PLACE {}`; for the whole link, give the id {id}",
                pass.user
            )));
        }
        return Ok(link.doors());
    }
    let found = visit.find("invite", wanted, visit.stream, MapName::Invites, "invite list PLACE");
    let key = found.await?.key;
    let others = made_with(visit, key).await?;
    Ok([(visit.stream, key)].into_iter().chain(others).collect())
}

/// A link's invites have one maker and one expiry. So may those of two that were made in one second.
async fn made_with(visit: &Visit, key: PublicKey) -> Result<Vec<(StreamId, PublicKey)>, Error> {
    let making = |it: &Invite| (it.origin.map(|origin| origin.maker), it.expires);
    let own = invites_of(visit, visit.stream).await?.into_iter().find(|it| it.0 == key);
    let Some(own) = own else { return Ok(Vec::new()) };
    let mut found = Vec::new();
    let streams = visit.circles().map(|it| it.id()).chain([visit.group.id().stream()]);
    for stream in streams.filter(|it| *it != visit.stream) {
        for other in invites_of(visit, stream).await? {
            if making(&other.1) == making(&own.1) {
                let ties =
                    (tags(visit, visit.stream, &own).await?, tags(visit, stream, &other).await?);
                let is_apart = matches!(ties, (Some(own), Some(other)) if own.iter().all(|it| !other.contains(it)));
                found.extend((!is_apart).then_some((stream, other.0)));
            }
        }
    }
    Ok(found)
}

async fn invites_of(visit: &Visit, stream: StreamId) -> Result<Vec<(PublicKey, Invite)>, Error> {
    let (mut pages, mut all) =
        (visit.group.list(stream, MapName::Invites, LISTING_ROWS_MAX), Vec::new());
    while let Some(page) = pages.next().await? {
        if let Rows::Invites(rows) = page.rows() {
            all.extend(
                rows.iter().filter(|(_, it)| it.origin.is_some_and(|it| !it.is_offer)).cloned(),
            );
        }
    }
    Ok(all)
}

/// An invite's own tag and that of its link's first. `None` if its entry is below the user's floor, or
/// is from before all links were tied.
async fn tags(
    visit: &Visit,
    stream: StreamId,
    &(key, ref invite): &(PublicKey, Invite),
) -> Result<Option<[InviteTag; 2]>, Error> {
    let start = invite.origin.map_or(0, |it| it.position);
    let page = visit.group.read(stream, Window::From { start, count: 1 }).await?.page;
    let entry = page.first().and_then(|it| it.entry()).filter(|it| {
        it.version >= FORMAT_4
            && matches!(it.content, Content::Invite { key: own, .. } if own == key)
    });
    Ok(entry.and_then(|it| Some([invite_tag(&key), it.tie()?])))
}
