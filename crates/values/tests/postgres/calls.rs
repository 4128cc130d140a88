//! Functions, operators and aggregates: which overload is picked, and what it gives.

use std::collections::BTreeSet;

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use values::{
    Env, Function, Result, SqlState, Type, Value, Volatility, Zone, aggregate, common_type, function,
    is_aggregate, is_set_function, set_function,
};

use crate::{
    codecs::types,
    oracle::{Oracle, ZONES, literal, random, scaled},
    samples::Argument,
};

/// These depend on the clock or on chance.
const UNREPEATABLE: &str =
    "now transaction_timestamp statement_timestamp clock_timestamp random gen_random_uuid";
const MAX_ROWS: usize = 20;

// The oids of PostgreSQL's polymorphic types, and of the one in which it takes a path.
const ANY: u32 = 2276;
const ANY_ELEMENT: [u32; 3] = [2283, 2776, 5077];
const ANY_ARRAY: [u32; 2] = [2277, 5078];
const ANY_RANGE: u32 = 3831;
const TEXT_ARRAY: u32 = 1009;

/// One of PostgreSQL's overloads.
struct Signature {
    name: String,
    oids: Vec<u32>,
}

async fn signatures(oracle: &Oracle) -> Vec<Signature> {
    let sql = "SELECT proname, array_to_string(proargtypes[0:n - 1], ' ')
               FROM pg_proc, generate_series(pronargs - pronargdefaults, pronargs + 0) n
               WHERE pronamespace = 11 AND NOT proargtypes::oid[] && '{2281, 2275}' AND prorettype NOT IN (2281, 2275, 2279)
               UNION SELECT oprname, concat_ws(' ', nullif(oprleft, 0), oprright) FROM pg_operator ORDER BY 1, 2";
    let signature = |row: Vec<Option<String>>| {
        let oids = row[1].as_ref().unwrap().split_whitespace().map(|oid| oid.parse().unwrap());
        Signature { name: row[0].clone().unwrap(), oids: oids.collect() }
    };
    oracle.ask(sql).await.unwrap().into_iter().map(signature).collect()
}

impl Signature {
    fn is_repeatable_function(&self) -> bool {
        let reads_clock = self.name == "age" && self.oids.len() == 1;
        !(reads_clock || UNREPEATABLE.split(' ').any(|name| name == self.name) || is_aggregate(&self.name))
    }

    /// An instance, unless we refuse it or would cast its arguments first.
    fn known_instance(&self, random: &mut StdRng) -> Option<Vec<Type>> {
        self.instance(random).filter(|types| match resolve(&self.name, types) {
            Ok((wanted, _)) => wanted == *types,
            Err(error) => error.state != SqlState::NOT_SUPPORTED,
        })
    }
    /// With random types for the polymorphic ones. None if it needs a type that we lack.
    fn instance(&self, random: &mut StdRng) -> Option<Vec<Type>> {
        let fits = |ty: &Type| !ty.is_array() && (ty.range().is_some() || !self.oids.contains(&ANY_RANGE));
        let scalars: Vec<_> = types().into_iter().filter(fits).collect();
        let element = *scalars.choose(random).unwrap();
        let concrete = |&oid| match oid {
            ANY => {
                let most = if self.oids.len() > 1 && is_aggregate(&self.name) { 1 } else { 4 };
                Some((0..random.random_range(1..=most)).map(|_| *types().choose(random).unwrap()).collect())
            }
            _ if ANY_ELEMENT.contains(&oid) => Some(vec![element]),
            _ if ANY_ARRAY.contains(&oid) => Some(vec![element.array()?]),
            ANY_RANGE => Some(vec![element.range()?]),
            TEXT_ARRAY if self.name.contains("extract_path") => Some(vec![Type::Text; 2]),
            // A record has no literal to make a sample from.
            _ => Some(vec![Type::from_oid(oid).filter(|ty| !ty.holds_records())?]),
        };
        self.oids.iter().map(concrete).collect::<Option<Vec<Vec<_>>>>().map(|parts| parts.concat())
    }
}

fn call_sql(name: &str, args: &[String]) -> String {
    match args {
        _ if name == "count" && args.is_empty() => "count(*)".into(),
        _ if name.starts_with(char::is_alphabetic) => format!("\"{name}\"({})", args.join(", ")),
        [right] => format!("{name} {right}"),
        _ => args.join(&format!(" {name} ")),
    }
}

fn resolve(name: &str, args: &[Type]) -> Result<(Vec<Type>, Type)> {
    match name {
        _ if is_aggregate(name) => aggregate(name, args).map(|found| (found.args, found.result)),
        _ if is_set_function(name) => set_function(name, args).map(|found| (found.args, found.result)),
        _ => function(name, args).map(|found| (found.args, found.result)),
    }
}

#[tokio::test]
async fn every_overload_gives_postgres_answers() {
    let (mut oracle, mut random) = (Oracle::start().await, random());
    let signatures = signatures(&oracle).await;
    for zone in ZONES {
        oracle.set_zone(zone).await;
        for signature @ Signature { name, .. } in &signatures {
            if !signature.is_repeatable_function() {
                continue;
            }
            for _ in scaled(25) {
                let Some(types) = signature.known_instance(&mut random) else { break };
                let argument = |(at, &ty)| Argument::for_call(&mut random, ty, &oracle.env, name, at);
                let args = types.iter().enumerate().map(argument).collect();
                claim_call(&mut oracle, signature, &types, args);
            }
        }
    }
    oracle.finish().await;
}

fn claim_call(
    oracle: &mut Oracle,
    Signature { name, oids }: &Signature,
    types: &[Type],
    args: Vec<Argument>,
) {
    let env = &oracle.env;
    let (values, sql): (Vec<_>, Vec<_>) = args.into_iter().map(|arg| (arg.value, arg.sql)).unzip();
    let ours = match is_set_function(name) {
        true => set_function(name, types).and_then(|found| {
            Ok((found.result, found.call(&values, env)?.take(MAX_ROWS).collect::<Result<_>>()?))
        }),
        false => function(name, types).and_then(|found| {
            let found = Function::from_symbol(&found.symbol()).unwrap();
            Ok((found.result, vec![found.call(&values, env)?]))
        }),
    };
    let query = format!("SELECT {} x LIMIT {MAX_ROWS}", call_sql(name, &sql));
    oracle.claim_rows(&format!("{name}{oids:?}"), &query, ours);
}

/// Chance leaves gaps. Here every argument of every overload is in turn NULL and each edge of its type.
#[tokio::test]
async fn every_overload_takes_every_odd_argument() {
    let (mut oracle, mut random) = (Oracle::start().await, random());
    let signatures = signatures(&oracle).await;
    for round in scaled(1) {
        oracle.set_zone(ZONES[round as usize % ZONES.len()]).await;
        for signature @ Signature { name, .. } in signatures.iter().filter(|it| it.is_repeatable_function()) {
            let Some(types) = signature.known_instance(&mut random) else { continue };
            for (position, &ty) in types.iter().enumerate() {
                for odd in Argument::odd(ty, &oracle.env, name, position) {
                    let argument = |(at, &ty)| Argument::for_call(&mut random, ty, &oracle.env, name, at);
                    let mut args: Vec<_> = types.iter().enumerate().map(argument).collect();
                    args[position] = odd;
                    claim_call(&mut oracle, signature, &types, args);
                }
            }
        }
    }
    oracle.finish().await;
}

#[tokio::test]
async fn aggregates_give_postgres_answers_over_groups_and_moving_frames() {
    let (mut oracle, mut random) = (Oracle::start().await, random());
    for signature @ Signature { name, oids } in
        signatures(&oracle).await.iter().filter(|signature| is_aggregate(&signature.name))
    {
        for round in scaled(100) {
            let Some(Ok(found)) = signature.instance(&mut random).map(|types| aggregate(name, &types)) else {
                continue;
            };
            let env = &oracle.env;
            let rows: Vec<Vec<_>> = (0..random.random_range(1..6))
                .map(|_| found.args.iter().map(|&ty| Argument::of(&mut random, ty, env)).collect())
                .collect();
            let moving = round % 2 == 1;
            let mut accumulator = if moving { found.start_moving() } else { found.start() };
            let mut answers = Vec::new();
            let ours = rows.iter().enumerate().try_for_each(|(at, row)| {
                if moving && at >= 2 {
                    found.remove_oldest(&mut accumulator, env)?;
                }
                found.step(
                    &mut accumulator,
                    &Vec::from_iter(row.iter().map(|arg| arg.value.clone())),
                    env,
                )?;
                if moving || at + 1 == rows.len() {
                    answers.push(found.value(&mut accumulator, env)?);
                }
                Ok(())
            });
            let rows = rows.iter().map(|row| {
                format!("(0{})", row.iter().map(|arg| format!(", {}", arg.sql)).collect::<String>())
            });
            let columns: Vec<_> = (0..found.args.len()).map(|at| format!("column{}", at + 2)).collect();
            let frame = if moving { "OVER (ROWS 1 PRECEDING)" } else { "" };
            let query = format!(
                "SELECT {} {frame} x FROM (VALUES {}) v",
                call_sql(name, &columns),
                rows.collect::<Vec<_>>().join(", ")
            );
            oracle.claim_rows(&format!("{name}{oids:?}"), &query, ours.map(|()| (found.result, answers)));
        }
    }
    oracle.finish().await;
}

/// Tries each name that we know on every mixture of one or two types, and on near misses of longer lists.
#[tokio::test]
async fn overloads_are_picked_as_postgres_picks_them() {
    let (mut oracle, mut random) = (Oracle::start().await, random());
    let mut pool: Vec<_> = Type::scalars().filter(|&ty| ty != Type::Void).collect();
    pool.extend([Type::Int4, Type::Int8, Type::Text].map(|ty| ty.array().unwrap()));
    let mut calls = Vec::new();
    let mut covered = BTreeSet::new();
    for signature @ Signature { name, .. } in &signatures(&oracle).await {
        let Some(types) = signature.instance(&mut random).filter(|types| resolve(name, types).is_ok()) else {
            continue;
        };
        match types.len() {
            1 | 2 if !covered.insert((name.clone(), types.len())) => {}
            1 => calls.extend(pool.iter().map(|&ty| (name.clone(), vec![ty]))),
            2 => calls.extend(
                pool.iter()
                    .flat_map(|&left| pool.iter().map(move |&right| (name.clone(), vec![left, right]))),
            ),
            _ => calls.extend(scaled(100).map(|_| {
                let mut vary = |ty| {
                    *[ty, ty, Type::Unknown, *pool.choose(&mut random).unwrap()].choose(&mut random).unwrap()
                };
                (name.clone(), types.iter().map(|&ty| vary(ty)).collect())
            })),
        }
    }
    for (name, types) in calls {
        let nulls: Vec<_> = types.iter().map(|&ty| literal(None, ty)).collect();
        let ours = resolve(&name, &types).map(|(_, result)| (result, Value::Null));
        // A few functions fail on NULL, so where it can the call stands in an arm that is never evaluated.
        let call = match call_sql(&name, &nulls) {
            call if is_aggregate(&name) || is_set_function(&name) => call,
            call => format!("CASE WHEN false THEN {call} END"),
        };
        oracle.claim(&name, &format!("(SELECT {call} LIMIT 0)"), ours);
    }
    for _ in scaled(3000) {
        let first = *pool.choose(&mut random).unwrap();
        let near: Vec<_> = pool
            .iter()
            .filter(|ty| ty.category() == first.category() || random.random_ratio(1, 10))
            .collect();
        let types = [first, **near.choose(&mut random).unwrap(), **near.choose(&mut random).unwrap()];
        let ours = common_type("COALESCE", &types).map(|ty| (ty, Value::Null));
        let nulls = types.map(|ty| literal(None, ty)).join(", ");
        oracle.claim("coalesce", &format!("coalesce({nulls})"), ours);
    }
    oracle.finish().await;
}

/// Or a valid call of what we lack would be reported as a mistake.
#[tokio::test]
async fn every_name_in_postgres_catalog_is_known() {
    let sql = "SELECT proname FROM pg_proc WHERE pronamespace = 11 UNION SELECT oprname FROM pg_operator
               UNION SELECT typname FROM pg_type WHERE typnamespace = 11 AND typname !~ '^_'";
    let mut names: Vec<_> =
        Oracle::start().await.ask(sql).await.unwrap().into_iter().flatten().flatten().collect();
    names.retain(|name| !values::is_builtin(name));
    assert!(names.is_empty(), "{names:?}");
}

/// An index may store what an immutable function gives, so no session and no moment may change that.
#[tokio::test]
async fn immutable_overloads_depend_on_neither_the_zone_nor_the_clock() {
    let (oracle, mut random) = (Oracle::start().await, random());
    let elsewhere = Env::new(1 << 50, Zone::named("Pacific/Chatham").unwrap(), 1);
    let mut dependent = BTreeSet::new();
    for signature @ Signature { name, .. } in &signatures(&oracle).await {
        for _ in scaled(50) {
            let Some(types) = signature.known_instance(&mut random) else { break };
            let Ok(found @ Function { volatility: Volatility::Immutable, .. }) = function(name, &types)
            else {
                continue;
            };
            let argument = |(at, &ty)| Argument::for_call(&mut random, ty, &oracle.env, name, at).value;
            let values: Vec<_> = types.iter().enumerate().map(argument).collect();
            let [here, there] =
                [&oracle.env, &elsewhere].map(|env| format!("{:?}", found.call(&values, env).ok()));
            dependent.extend((here != there).then(|| found.symbol()));
        }
    }
    // PostgreSQL calls this one immutable too, and lets an index or a generated column have it.
    dependent.remove("age(timestamptz,timestamptz)");
    assert!(dependent.is_empty(), "{dependent:?}");
}
