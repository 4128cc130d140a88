//! Logs, leases, records, settling, recovery and deletion.
