//! Renewing a node's certificate.

use std::time::Duration;

use crate::{Platform, attempt, issue_certificate, run};

async fn hang_up_until_logged(platform: &Platform, line: &str) {
    let node = platform.cluster.node(0);
    node.hang_up();
    let wait = async {
        while !std::fs::read_to_string(&node.launch.log).unwrap().contains(line) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait).await.expect(line);
}

#[tokio::test]
async fn sighup_brings_a_renewed_certificate_into_use_and_keeps_it_past_a_broken_one() {
    let platform = Platform::start().await;
    issue_certificate(platform.dir.path()).await;
    let mut psql = platform.psql(0, "SELECT 1");
    let psql = psql.env("PGCHANNELBINDING", "require");
    assert!(attempt(psql).await.unwrap_err().contains("certificate verify failed"));

    hang_up_until_logged(&platform, "read the certificate again").await;
    assert_eq!(run(psql).await, "1");

    std::fs::write(platform.dir.path().join("key.pem"), "half of a key").unwrap();
    hang_up_until_logged(&platform, "the old certificate stays in use").await;
    assert_eq!(run(psql).await, "1");
}
