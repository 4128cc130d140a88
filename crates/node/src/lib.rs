//! Routing, peers, ownership and coordination.
