//! After a restart of every node, new connections wait until the dead nodes' logs have been recovered.
//!
//! No database can be opened before that. Yet the clients' whole pools would connect to the first node that is up, and their
//! requests would spend their deadlines on waiting for the others. One that is refused goes to the back of its client's queue,
//! which doubles its database's outage. A connection that is being made keeps its place.

use std::sync::Arc;

use futures::future::join_all;
use host::{Host, Set, TICK};
use protocol::{Members, RecoveryPeers};
use tokio::sync::SetOnce;

use super::recovery::Recovery;
use crate::times::{LATELY, SETTLES_IN};

pub struct Restart {
    members: Arc<Members>,
    is_over: SetOnce<()>,
}

impl Restart {
    /// For a process's first incarnation. A log that is slow to recover must not keep clients from the others for long.
    pub fn watch(host: &Host, members: &Arc<Members>, recovery: &Arc<Recovery>) -> Arc<Self> {
        let restart = Arc::new(Self { members: members.clone(), is_over: SetOnce::new() });
        let (this, clock, recovery) = (restart.clone(), host.clone(), recovery.clone());
        host.duty(async move {
            clock.timeout(LATELY, this.recover_all(&clock, &recovery)).await;
            let _ = this.is_over.set(());
        });
        restart
    }

    pub async fn await_logs(&self) {
        if !self.is_over.initialized() && self.members.roster().is_restarting() {
            self.is_over.wait().await;
        }
    }

    /// Of a log that a peer recovers, we only hear that it is done. Damage is for those who open its databases to report.
    async fn recover_all(&self, host: &Host, recovery: &Recovery) {
        let (began, mut recovered) = (host.now(), Set::default());
        // The first node to start has yet to find that the others are dead.
        while !self.members.roster().is_restarting() && host.now() - began < SETTLES_IN {
            host.sleep(TICK).await;
        }
        loop {
            let roster = self.members.roster();
            let dead = Vec::from_iter(roster.gone.iter().copied().filter(|&dead| recovered.insert(dead)));
            if dead.is_empty() || !roster.is_restarting() {
                return;
            }
            let recover = |dead| async move {
                if recovery.delegate(dead).await.is_none() {
                    let _ = recovery.logs.recover(dead, recovery).await;
                }
            };
            join_all(dead.into_iter().map(recover)).await;
        }
    }
}
