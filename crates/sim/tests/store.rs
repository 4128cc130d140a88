//! The simulated bucket keeps the contract that S3 does, in the worst of its weather.

#[path = "../../lab/tests/contract/mod.rs"]
mod contract;

use std::time::Duration;

use bucket::Latency;
use sim::{Executor, SimulatedBucket, Weather};

#[test]
fn the_simulated_bucket_keeps_the_contract() {
    let weather = Weather {
        slow: 0.05,
        conflict: 0.1,
        error: 0.1,
        throttle: 0.1,
        lost_reply: 0.1,
        late: 0.05,
        torn: 0.5,
    };
    for seed in 0..3 {
        let executor = Executor::new(seed);
        let (bucket, world) =
            (SimulatedBucket::new(&executor, &Default::default(), Latency::S3), executor.world());
        bucket.set_weather(weather);
        let checked = executor.block_on(contract::check(
            &world.host(),
            bucket.store(0, &world),
            Duration::from_secs(61),
        ));
        let counts = checked.expect("the contract holds").counts();
        assert!(counts.failed > 0 && counts.throttled > 0 && counts.resent > 0, "{counts:?}");
        executor.clear();
    }
}
