//! Features of a session that meet in one transaction: savepoints, stored code, cursors, portals and locks.

mod cases;
mod generated;
mod model;

use lab::conversation::Line;
use sim::Cluster;

type Talk = Line<Box<dyn host::Stream>>;

async fn connect(cluster: &Cluster, node: usize, database: &str) -> Talk {
    Line::open_with(cluster.connect(node).unwrap(), &["user", "postgres", "database", database])
        .await
        .unwrap()
}

/// Sends requests at once, and gives each one's rows, tags, errors and status.
async fn exchange(line: &mut Talk, requests: &str) -> Vec<Vec<String>> {
    line.send(requests).await.unwrap();
    let mut all = Vec::new();
    for _ in requests.split(" | ").filter(|it| it.starts_with(['Q', 'S'])) {
        let mut replies =
            line.read_through("Z").await.unwrap_or_else(|error| panic!("{error} after {requests}"));
        replies.retain(|it| it.starts_with(['D', 'C', 's', 'E', 'Z']));
        all.push(replies);
    }
    all
}

/// The same in one string, for one query.
async fn say(line: &mut Talk, query: &str) -> String {
    exchange(line, &format!("Q {query}")).await.concat().join(" ")
}

async fn must(line: &mut Talk, query: &str) -> String {
    let replies = say(line, query).await;
    assert!(!replies.contains("E("), "{query} got {replies}");
    replies
}
