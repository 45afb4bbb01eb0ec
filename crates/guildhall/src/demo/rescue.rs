//! The demo's end: the group's server is destroyed, and its standby rescues it.

use guildhall_client::Group;
use guildhall_protocol::Window;
use tokio::time::sleep;

use super::report::{Report, require};
use super::{Federation, READY_POLL};
use crate::failure::Outcome;
use crate::process;

/// `member` has no home, and finds the group again by the first server's address.
pub async fn run(
    owner: &Group,
    member: &Group,
    federation: &mut Federation,
    report: &mut Report,
) -> Outcome {
    let (standby, stream) = (federation.ember.hint.clone(), owner.id().stream());
    let before = member.send_text(stream, "What if frost burns down?").await?;
    owner.set_standby(Some(&standby)).await?;
    while owner.standby().await?.is_none_or(|standby| standby.lag.and(standby.witness).is_none()) {
        sleep(READY_POLL).await;
    }
    let detail = "it has checked every author's signature, and follows four times a second";
    report.step("Named ember as the standby, which copied the group", &[detail.into()])?;

    federation.frost.destroy()?;
    report.step("Destroyed frost: its three processes, its key and all its data", &[])?;

    let tenure = owner.rescue(None).await?;
    require(tenure.server == standby.server && tenure.copied.is_some(), "ember declares a loss")?;
    let after = member.send_text(stream, "Still here.").await?;
    require(after.position() >> 40 == u64::from(tenure.loss), "no position is used twice")?;
    let page = member.read(stream, Window::From { start: before.position(), count: 1 }).await?.page;
    require(page.first().is_some_and(|it| it.id() == before.id()), "the history is kept")?;
    let audited = owner.audit(stream, process::cores()?, |_| {}).await?.progress;
    let details = [
        "hearth, frost's witness, promised to renew no lease, and the last one ran out".into(),
        format!("ember governs tenure {} by a declared loss, on the owner's order", tenure.number),
        format!(
            "a member found it and wrote at position {}, beyond any of frost's",
            after.position()
        ),
        format!("all {} commits of the group's stream pass the audit", audited.commits),
    ];
    report.step("Rescued the group at ember", &details)
}
