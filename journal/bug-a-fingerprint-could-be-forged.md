# A merchant could search for a schema with another's fingerprint

Kind: bug. Area: security. Status: fixed.

**How it showed.** By reading. Nobody has made such a pair: it takes some 2^32 hashes for two schemas of one's own, and up to 2^64 to match another merchant's.

**Cause.** Databases share a SQLite connection and its catalog if their fingerprints are equal, and a fingerprint was 64 bits of a hash that anyone could compute.

**Fix.** The hash is keyed with a secret that comes from the cluster's key, so no search can be made away from the cluster. No format changes, since a stored fingerprint is only ever compared.

**Cost.** A database whose definitions were last changed under another key, or none, does not share connections with one that has the same definitions under this key, until its next migration.

**Test.** `a_fingerprint_cannot_be_worked_out_without_the_clusters_secret`.
