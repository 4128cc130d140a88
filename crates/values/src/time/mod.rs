mod zone;
pub use zone::Zone;
