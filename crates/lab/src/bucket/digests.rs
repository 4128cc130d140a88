//! Holds an upload against each digest that its request claims, as S3 does.

use base64::{Engine, prelude::BASE64_STANDARD};
use hyper::HeaderMap;
use s3s::{
    S3Result,
    crypto::{Checksum, Crc32, Crc32c, Crc64Nvme, Md5, Sha1, Sha256},
    s3_error,
};

/// The signature's. It is in hex, or else a word that says that the body is not signed.
const SIGNED: &str = "x-amz-content-sha256";

pub struct Digests(Vec<Claim>);

struct Claim {
    header: &'static str,
    claimed: Vec<u8>,
    hasher: Box<dyn Hasher>,
}

trait Hasher: Send {
    fn add(&mut self, piece: &[u8]);
    fn finish(self: Box<Self>) -> Vec<u8>;
}

impl<C: Checksum + Send> Hasher for C {
    fn add(&mut self, piece: &[u8]) {
        self.update(piece);
    }

    fn finish(self: Box<Self>) -> Vec<u8> {
        self.finalize().as_ref().to_vec()
    }
}

fn claim<C: Checksum + Send + 'static>(headers: &HeaderMap, header: &'static str) -> Option<Claim> {
    let text = headers.get(header)?;
    let claimed = if header == SIGNED {
        hex::decode(text).ok()?
    } else {
        BASE64_STANDARD.decode(text).unwrap_or_default()
    };
    Some(Claim { header, claimed, hasher: Box::new(C::new()) })
}

impl Digests {
    pub fn claimed_in(headers: &HeaderMap) -> Self {
        let claims = [
            claim::<Sha256>(headers, SIGNED),
            claim::<Sha256>(headers, "x-amz-checksum-sha256"),
            claim::<Md5>(headers, "content-md5"),
            claim::<Crc32>(headers, "x-amz-checksum-crc32"),
            claim::<Crc32c>(headers, "x-amz-checksum-crc32c"),
            claim::<Crc64Nvme>(headers, "x-amz-checksum-crc64nvme"),
            claim::<Sha1>(headers, "x-amz-checksum-sha1"),
        ];
        let mut claims = Vec::from_iter(claims.into_iter().flatten());
        // The signature's and the checksum are most often one and the same SHA-256.
        claims.dedup_by(|one, other| one.header.ends_with("sha256") && one.claimed == other.claimed);
        Self(claims)
    }

    pub fn update(&mut self, piece: &[u8]) {
        self.0.iter_mut().for_each(|claim| claim.hasher.add(piece));
    }

    pub fn verify(self) -> S3Result<()> {
        for Claim { header, claimed, hasher } in self.0 {
            if hasher.finish() != claimed {
                return Err(s3_error!(BadDigest, "the body does not match {header}"));
            }
        }
        Ok(())
    }
}
