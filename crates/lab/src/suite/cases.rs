//! The cases behind `journal/suite.md`. Each is one `bench` command that anyone can type.

pub struct Case {
    pub name: &'static str,
    pub title: &'static str,
    /// What it should reach.
    pub bar: &'static str,
    pub flags: &'static str,
    pub group: Group,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Group {
    /// This build, in one situation.
    Situation,
    /// One of the systems that climb a ladder of rates side by side, several times.
    Rival,
    /// A rival that takes its nodes from an older build.
    Baseline,
}

const fn case(name: &'static str, title: &'static str, bar: &'static str, flags: &'static str) -> Case {
    Case { name, title, bar, flags, group: Group::Situation }
}

const fn rival(name: &'static str, title: &'static str, flags: &'static str) -> Case {
    Case { name, title, bar: "", flags, group: Group::Rival }
}

const ONE_FAILURE: &str = "Its databases back in 3 s, others in 1 s, p99 in 4 s";

#[rustfmt::skip]
pub const CASES: &[Case] = &[
    case("month-end", "Month-end, literals inline", "60,000 tx/s; p50 90 / 90 / 160 ms; 250 µs; 40 PUTs",
        "--nodes 8 --rate 60000 --duration 205s"),
    case("pipeline", "Unnamed statements in a pipeline", "60,000 tx/s",
        "--nodes 8 --rate 60000 --style pipeline"),
    case("prepared", "Prepared statements", "60,000 tx/s",
        "--nodes 8 --rate 60000 --style prepared"),
    case("one-database", "One database", "10,000 tx/s",
        "--nodes 8 --merchants 1 --customers 100000 --rate 10000"),
    case("fee-row", "One fee row that every payment updates", "6,000 payments a second",
        "--nodes 8 --rate 60000 --fee"),
    case("zipf", "Zipf 1.0", "No collapse",
        "--nodes 8 --zipf 1 --rate 30000,45000,60000,80000 --duration 30s --patience 5s"),
    case("payouts", "Payments over 10 databases", "No collapse",
        "--nodes 8 --parties 10 --rate 5000,10000,20000,40000,60000 --duration 30s --patience 5s"),
    case("wave", "First requests to 20,000 cold databases in 5 s", "No collapse",
        "--nodes 8 --wave 20000 --cold --warm-up 30s --rate 30000"),
    case("interactive", "Interactive, 1 ms of thinking per statement", "10,000 tx/s; p99 400 ms local, 700 ms across two",
        "--nodes 8 --rate 10000 --think 1ms --mix 0/80/20 --connections 6000 --limit 700ms"),
    case("contended", "16 clients read one row and write it back", "Nobody starves",
        "--nodes 8 --merchants 2000 --rate 2000 --contenders 16"),
    case("slow-tail", "0.5% of bucket requests take up to 1 s", "p99 under 300 ms",
        "--nodes 8 --rate 60000 --slow-tail 0.5 --limit 300ms"),
    case("kill", "One node killed", ONE_FAILURE,
        "--nodes 8 --rate 60000 --duration 40s --tick 500ms --fault kill@5s"),
    case("pause", "One node paused for 20 s", ONE_FAILURE,
        "--nodes 8 --rate 60000 --duration 40s --tick 500ms --fault pause@5s+20s"),
    case("pause-sequencer", "The sequencer paused for 20 s", ONE_FAILURE,
        "--nodes 8 --rate 60000 --duration 40s --tick 500ms --fault pause@5s+20s:sequencer"),
    case("cut", "One node cut from its peers for 20 s", ONE_FAILURE,
        "--nodes 8 --rate 60000 --duration 40s --tick 500ms --fault cut@5s+20s"),
    case("bucket-cut", "One node cut from the bucket for 20 s", ONE_FAILURE,
        "--nodes 8 --rate 60000 --duration 40s --tick 500ms --fault bucket-cut@5s+20s"),
    case("limp", "One node runs a tenth of the time for 20 s", "It loses its databases within 10 s",
        "--nodes 8 --rate 60000 --duration 40s --tick 500ms --fault limp@5s+20s"),
    case("throttled", "3% of bucket requests get 503", "p99 under 250 ms",
        "--nodes 8 --rate 60000 --duration 40s --tick 500ms --throttled 3"),
    case("throttled-more", "10% of bucket requests get 503", "p99 under 250 ms",
        "--nodes 8 --rate 60000 --duration 40s --tick 500ms --throttled 10"),
    case("pause-among-200", "The sequencer of 200 nodes paused for 20 s", ONE_FAILURE,
        "--nodes 200 --node-flags=--threads=1 --merchants 10000 --rate 5000 --duration 40s --tick 500ms \
         --fault pause@5s+20s:sequencer"),
    case("restarts", "Every node restarted in turn", "Nothing fails; no pause over 2 s",
        "--nodes 4 --rate 20000 --fault restart@5s,restart@20s,restart@35s,restart@50s --duration 65s --tick 500ms"),
    case("overload", "Overload: 240,000 tx/s offered", "80% of the ceiling commits; prompt refusals; bounded memory",
        "--nodes 8 --rate 240000 --retries 0 --patience 1s --duration 30s"),
    case("overload-small", "Overload of 2 nodes with 2 threads each", "The same",
        "--nodes 2 --node-flags=--threads=2 --merchants 5000 --rate 20000,25000,50000 --connections 16000 \
         --retries 0 --patience 1s --duration 30s"),
    case("runaway", "One merchant's runaway query", "The others hold; it can be cancelled",
        "--nodes 8 --rate 60000 --runaway"),
    case("flood", "One merchant floods its node", "The others hold",
        "--nodes 8 --rate 60000 --flood 1000"),

    rival("ceiling", "Bucketbound",
        "--nodes 8 --rate 20000,60000,100000,120000,140000 --duration 30s --patience 5s"),
    Case { group: Group::Baseline, ..rival("baseline", "Bucketbound, first version",
        "--nodes 8 --rate 20000,60000,100000,120000,140000 --duration 30s --patience 5s") },
    // The same customers in fewer schemas, as suits each level: see journal/postgres-as-a-rival.md.
    rival("postgres-serializable", "PostgreSQL, SERIALIZABLE",
        "--postgres --isolation serializable --merchants 10000 --customers 400000 \
         --rate 250,500,1000,1500,2000,3000,4000 --duration 30s --patience 5s"),
    rival("postgres-repeatable-read", "PostgreSQL, REPEATABLE READ",
        "--postgres --isolation repeatable-read --merchants 20 --customers 400000 \
         --rate 2000,6000,10000,14000,18000,22000,26000 --duration 30s --patience 5s"),
    rival("postgres-fee-row", "PostgreSQL, REPEATABLE READ, with the fee row",
        "--postgres --isolation repeatable-read --merchants 20 --customers 400000 --fee \
         --rate 10,20,50,100,200 --duration 30s --patience 5s"),
];

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::Options;

    #[test]
    fn every_case_is_a_valid_command() {
        for case in CASES {
            Options::from_flags(case.flags).unwrap_or_else(|error| panic!("{}: {error}", case.name));
        }
    }
}
