//! What `CREATE EXTENSION` brings. It is all here in every database, and the caller asks [`Extension::of_function`]
//! whether a database must have an extension to call a name.

use hmac::{KeyInit, Mac, SimpleHmac};
use sha1::Sha1;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use super::{
    Scalars,
    bytes::{digest, random_uuid, uuid},
};
use crate::{Result, SqlError, Value, codec::chunks, fail, routine::Call};

pub struct Extension {
    pub name: &'static str,
    pub version: &'static str,
    pub comment: &'static str,
    /// All that it has in PostgreSQL. Those that we lack are refused.
    functions: &'static str,
}

pub static EXTENSIONS: [Extension; 10] = [
    Extension {
        name: "btree_gin",
        version: "1.3",
        comment: "support for indexing common datatypes in GIN",
        functions: "",
    },
    Extension {
        name: "btree_gist",
        version: "1.7",
        comment: "support for indexing common datatypes in GiST",
        functions: "",
    },
    Extension {
        name: "citext",
        version: "1.6",
        comment: "data type for case-insensitive character strings",
        functions: "citext citext_cmp citext_eq citext_ge citext_gt citext_hash citext_hash_extended citext_larger citext_le \
            citext_lt citext_ne citext_pattern_cmp citext_pattern_ge citext_pattern_gt citext_pattern_le citext_pattern_lt \
            citext_smaller",
    },
    Extension {
        name: "hstore",
        version: "1.8",
        comment: "data type for storing sets of (key, value) pairs",
        functions: "akeys avals defined delete each exist exists_all exists_any fetchval hs_concat hs_contained hs_contains \
            hstore hstore_to_array hstore_to_json hstore_to_json_loose hstore_to_jsonb hstore_to_jsonb_loose \
            hstore_to_matrix isdefined isexists populate_record skeys slice slice_array svals tconvert",
    },
    Extension {
        name: "pg_stat_statements",
        version: "1.10",
        comment: "track planning and execution statistics of all SQL statements executed",
        functions: "pg_stat_statements",
    },
    Extension {
        name: "pg_trgm",
        version: "1.6",
        comment: "text similarity measurement and index searching based on trigrams",
        functions: "similarity word_similarity strict_word_similarity show_trgm show_limit set_limit",
    },
    Extension {
        name: "pgcrypto",
        version: "1.3",
        comment: "cryptographic functions",
        functions: "armor crypt dearmor decrypt decrypt_iv digest encrypt encrypt_iv gen_random_bytes gen_random_uuid \
            gen_salt hmac pgp_armor_headers pgp_key_id pgp_pub_decrypt pgp_pub_decrypt_bytea pgp_pub_encrypt \
            pgp_pub_encrypt_bytea pgp_sym_decrypt pgp_sym_decrypt_bytea pgp_sym_encrypt pgp_sym_encrypt_bytea",
    },
    Extension { name: "plpgsql", version: "1.0", comment: "PL/pgSQL procedural language", functions: "" },
    Extension {
        name: "unaccent",
        version: "1.1",
        comment: "text search dictionary that removes accents",
        functions: "unaccent",
    },
    Extension {
        name: "uuid-ossp",
        version: "1.1",
        comment: "generate universally unique identifiers (UUIDs)",
        functions: "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 uuid_generate_v5 uuid_nil \
            uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500",
    },
];

impl Extension {
    pub fn named(name: &str) -> Option<&'static Self> {
        EXTENSIONS.iter().find(|extension| extension.name == name)
    }

    pub fn of_function(name: &str) -> Option<&'static Self> {
        EXTENSIONS.iter().find(|extension| extension.has(name))
    }

    /// The name of the extension that has this operator on two texts. We have none of those.
    pub fn of_text_operator(name: &str) -> Option<&'static str> {
        ["%", "<%", "%>", "<<%", "%>>", "<->", "<<->", "<->>", "<<<->", "<->>>"]
            .contains(&name)
            .then_some("pg_trgm")
    }

    pub fn has(&self, function: &str) -> bool {
        self.functions.split_whitespace().any(|own| own == function)
    }
}

pub fn add(table: &mut Scalars) {
    table.add("uuid_generate_v4() -> uuid", random_uuid).volatile();
    table.add("uuid_generate_v1 uuid_generate_v1mc() -> uuid", uuid_of_time).volatile();
    table.add("uuid_generate_v3(uuid, text) -> uuid", |call| {
        Ok(uuid(digest::<md_5::Md5>(&name_in_space(call)).bytes(), 3))
    });
    table.add("uuid_generate_v5(uuid, text) -> uuid", |call| {
        Ok(uuid(digest::<Sha1>(&name_in_space(call)).bytes(), 5))
    });
    table.add("uuid_nil() -> uuid", |_| Ok(vec![0_u8; 16].into()));
    table.add("uuid_ns_dns() -> uuid", |_| Ok(name_space(0)));
    table.add("uuid_ns_url() -> uuid", |_| Ok(name_space(1)));
    table.add("uuid_ns_oid() -> uuid", |_| Ok(name_space(2)));
    table.add("uuid_ns_x500() -> uuid", |_| Ok(name_space(4)));

    for ty in ["text", "bytea"] {
        table.add(&format!("digest({ty}, text) -> bytea"), hash);
        table.add(&format!("hmac({ty}, {ty}, text) -> bytea"), hash);
    }
    table
        .add("gen_random_bytes(int4) -> bytea", |call| match call[0].int() {
            count @ 1..=1024 => {
                let mut bytes = vec![0; count as usize];
                call.env.fill(&mut bytes);
                Ok(bytes.into())
            }
            _ => fail!(EXTERNAL_ROUTINE, "Length not in range"),
        })
        .volatile();
    table.add("gen_salt(text[, int4]) -> text", salt).volatile();
    table.add("crypt(text, text) -> text", crypt);

    // These ignore case. Without them, the overloads for `text` would be picked, which do not.
    table.refuse("strpos(citext, citext) -> int4");
    table.refuse("replace(citext, citext, citext) -> text");
    table.refuse("translate(citext, citext, text) -> text");
    table.refuse("split_part(citext, citext, int4) -> text");
    table.refuse("regexp_match(citext, citext[, text]) -> text[]");
    table.refuse("regexp_split_to_array(citext, citext[, text]) -> text[]");
    table.refuse("regexp_replace(citext, citext, text[, text]) -> text");
}

fn name_space(number: u128) -> Value {
    (0x6ba7b810_9dad_11d1_80b4_00c04fd430c8 + (number << 96)).to_be_bytes().to_vec().into()
}

fn name_in_space(call: &Call) -> Vec<u8> {
    [call[0].bytes(), call[1].text().as_bytes()].concat()
}

/// Its node is random, and marked as no real address.
fn uuid_of_time(call: &Call) -> Result<Value> {
    const TICKS_FROM_1582_TO_1970: u128 = 122_192_928_000_000_000;
    let ticks = TICKS_FROM_1582_TO_1970 + 10 * (call.env.transaction_time + call.env.elapsed).max(0) as u128;
    let time = ticks << 96 | (ticks >> 32 & 0xffff) << 80 | (ticks >> 48 & 0xffff) << 64;
    Ok(uuid(&(time | call.env.draw() >> 64 | 3 << 40).to_be_bytes(), 1))
}

/// `digest`, or with a key `hmac`.
fn hash(call: &Call) -> Result<Value> {
    fn with<Hash: Digest + sha2::digest::common::BlockSizeUser>(call: &Call) -> Value {
        let bytes =
            |at: usize| if let Value::Text(text) = &call[at] { text.as_bytes() } else { call[at].bytes() };
        if call.len() == 2 {
            return digest::<Hash>(bytes(0));
        }
        // HMAC hashes a long key first, which here can be stopped.
        let short = (bytes(1).len() > crate::codec::PIECE_BYTES).then(|| digest::<Hash>(bytes(1)));
        let mac = SimpleHmac::<Hash>::new_from_slice(short.as_ref().map_or(bytes(1), Value::bytes))
            .expect("any key will do");
        chunks(bytes(0)).fold(mac, Mac::chain_update).finalize().into_bytes().to_vec().into()
    }
    Ok(match &*call[call.len() - 1].text().to_ascii_lowercase() {
        "md5" => with::<md_5::Md5>(call),
        "sha1" => with::<Sha1>(call),
        "sha224" => with::<Sha224>(call),
        "sha256" => with::<Sha256>(call),
        "sha384" => with::<Sha384>(call),
        "sha512" => with::<Sha512>(call),
        other => {
            return Err(SqlError::unsupported(
                format_args!("the digest \"{other}\""),
                "Use md5, sha1 or one of SHA-2.",
            ));
        }
    })
}

/// Nothing can stop a hash half-way, and one of this cost takes a fifth of a second.
const MAX_COST: u32 = 12;

fn only_bcrypt() -> SqlError {
    SqlError::unsupported(
        "this kind of salt",
        format!("Use gen_salt('bf'), with a cost from 4 to {MAX_COST}."),
    )
}

fn salt(call: &Call) -> Result<Value> {
    use base64::Engine;
    let cost = call.get(1).map_or(6, Value::int);
    if !call[0].text().eq_ignore_ascii_case("bf") || !(4..=MAX_COST.into()).contains(&cost) {
        return Err(only_bcrypt());
    }
    Ok(format!("$2a${cost:02}${}", bcrypt::BASE_64.encode(call.env.draw().to_le_bytes())).into())
}

fn crypt(call: &Call) -> Result<Value> {
    use base64::Engine;
    const STEPS_PER_ROUND: usize = 3000;
    let setting = || {
        let (cost, rest) =
            call[1].text().strip_prefix("$2a$")?.split_once('$').filter(|(cost, _)| cost.len() == 2)?;
        let cost =
            cost.parse().ok().filter(|number| (4..=MAX_COST).contains(number) && !cost.starts_with('+'))?;
        Some((cost, bcrypt::BASE_64.decode(rest.get(..22)?).ok()?.try_into().ok()?))
    };
    let (cost, salt) = setting().ok_or_else(only_bcrypt)?;
    account::spend(STEPS_PER_ROUND << cost)?;
    let hashed = bcrypt::hash_with_salt(call[0].text(), cost, salt).map_err(|_| only_bcrypt())?;
    Ok(hashed.format_for_version(bcrypt::Version::TwoA).into())
}
