//! Messages that can grow.

/// Defines a struct that travels as a list of tagged entries, one for each field that is not at its default. So an empty one
/// takes one byte, and a fact costs nothing where it does not hold.
///
/// A field's tag is its place. Add a new fact at the end, and set it only once a format that has it is active.
#[macro_export]
macro_rules! tagged {
    ($(#[$meta:meta])* $vis:vis struct $name:ident { $($(#[$about:meta])* $seen:vis $field:ident: $ty:ty,)+ }) => {
        $(#[$meta])*
        $vis struct $name { $($(#[$about])* $seen $field: $ty,)+ }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                #[derive(serde::Serialize)]
                #[allow(non_camel_case_types)]
                enum Entry<'a> { $($field(&'a $ty),)+ }

                let entries = [$((self.$field != <$ty>::default()).then_some(Entry::$field(&self.$field)),)+];
                let mut list = serializer.serialize_seq(Some(entries.iter().flatten().count()))?;
                for entry in entries.iter().flatten() {
                    serde::ser::SerializeSeq::serialize_element(&mut list, entry)?;
                }
                serde::ser::SerializeSeq::end(list)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                #[derive(serde::Deserialize)]
                #[allow(non_camel_case_types, clippy::large_enum_variant)]
                enum Entry { $($field($ty),)+ }

                let mut all = Self::default();
                for entry in <Vec<Entry> as serde::Deserialize>::deserialize(deserializer)? {
                    match entry { $(Entry::$field(value) => all.$field = value,)+ }
                }
                Ok(all)
            }
        }
    };
}
