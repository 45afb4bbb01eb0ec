//! What an operator does with a server's one surviving disk.

use guildhall_server::{Config, OpenError, Reopening, Salvaged};

use super::Site;

/// The other two disks are lost, and the server goes on from that of `last`.
pub async fn go_on_from(site: &Site, last: usize) {
    site.crash_all();
    let image = site.back_up().remove(last).copied();
    site.each(|node| node.disk().wipe());
    site.node(last).disk().restore(&image);
    site.start_all().await;
    for (_, outcome) in site.server(0).reopen(true).await.unwrap() {
        assert!(matches!(outcome, Reopening::Reopened { .. }), "{outcome:?}");
    }
}

pub fn salvage(site: &Site, replica: usize) -> Result<Vec<Salvaged>, OpenError> {
    let (host, mut findings) = (site.node(replica).start(None), Vec::new());
    let config = Config { replica, ..site.config.clone() };
    guildhall_server::salvage(&host, &config, |finding| findings.push(finding)).map(|()| findings)
}
