//! Zeroing the unused parts of the pages that do not [show their kind](btree::shows_its_kind), in a file of over 96 GiB.
//!
//! As it is written, such a page could be part of a long value. Only the way to it from the schema proves that it belongs to a tree.
//! So a purge walks the trees of one image, and follows the same way again in the later image that it changes.

use std::collections::{BTreeMap, BTreeSet};

use super::cleared_after;
use crate::{
    Image, PageError,
    btree::{self, INDEX_INTERIOR, OVERFLOW_BYTES},
    page::{Page, PageNumber, number_at},
};

/// Pages of one kind that one page leads to.
pub struct Siblings {
    /// From page 1 to that one.
    way: Vec<PageNumber>,
    are_of_schema: bool,
    pub numbers: Vec<PageNumber>,
}

pub struct TreeWalk {
    image: Image,
    ahead: Vec<Siblings>,
}

fn successors(number: PageNumber, page: &Page, is_of_schema: bool) -> Vec<PageNumber> {
    match is_of_schema && !btree::is_interior(number, page) {
        true => btree::roots(number, page),
        false => btree::children(number, page),
    }
}

impl TreeWalk {
    /// Takes one step, and gives the pages that it found in need of clearing, which may be none.
    pub async fn step(&mut self) -> Result<Option<Siblings>, PageError> {
        let Some(Siblings { way, are_of_schema, mut numbers }) = self.ahead.pop() else { return Ok(None) };
        let (image, mut uncleared) = (&self.image, Vec::new());
        let shows_its_kind =
            |number, page: &Page| btree::shows_its_kind(number, &page[..], image.0.page_count);
        numbers.retain(|it| (1..=image.0.length()).contains(it) && !way.contains(it));
        numbers.sort_unstable();
        // Its siblings then do too, and all below them.
        if let Some(&first) = numbers.first().filter(|_| !are_of_schema)
            && shows_its_kind(first, &image.read(&[first]).await?[0])
        {
            numbers.clear();
        }
        for (&number, page) in numbers.iter().zip(image.read(&numbers).await?) {
            if !shows_its_kind(number, &page) && !image.clearing_of(number, &page).await?.is_empty() {
                uncleared.push(number);
            }
            let next = successors(number, &page, are_of_schema);
            let way = [&way[..], &[number]].concat();
            if btree::is_interior(number, &page) {
                self.ahead.push(Siblings { way, are_of_schema, numbers: next });
            } else {
                let tree = |root| Siblings { way: way.clone(), are_of_schema: false, numbers: vec![root] };
                self.ahead.extend(next.into_iter().map(tree));
            }
        }
        Ok(Some(Siblings { way, are_of_schema, numbers: uncleared }))
    }
}

impl Image {
    /// It has no steps in a smaller file.
    pub fn walk_trees(&self) -> TreeWalk {
        let is_large = !btree::shows_its_kind(2, &[INDEX_INTERIOR], self.0.page_count);
        let first = is_large.then(|| Siblings { way: Vec::new(), are_of_schema: true, numbers: vec![1] });
        TreeWalk { image: self.clone(), ahead: Vec::from_iter(first) }
    }

    /// The descendant of this image in which those `siblings` are cleared, or `None` if nothing changes. Also gives those
    /// that their way no longer leads to, for another walk to find.
    pub async fn with_cleared_siblings(
        &self,
        siblings: &Siblings,
    ) -> Result<(Option<Image>, Vec<PageNumber>), PageError> {
        let (mut reached, mut are_of_schema) = (BTreeSet::from([1]), true);
        for &number in &siblings.way {
            if !reached.contains(&number) {
                return Ok((None, siblings.numbers.clone()));
            }
            let page = self.read(&[number]).await?.remove(0);
            reached = BTreeSet::from_iter(successors(number, &page, are_of_schema));
            are_of_schema &= btree::is_interior(number, &page);
        }
        let (numbers, moved): (Vec<_>, _) = siblings.numbers.iter().partition(|it| reached.contains(it));
        let mut version = None;
        for (&number, page) in numbers.iter().zip(self.read(&numbers).await?) {
            for (number, cleared) in self.clearing_of(number, &page).await? {
                version.get_or_insert_with(|| self.0.successor()).write(number, cleared);
            }
        }
        Ok((version.map(Image::from), moved))
    }

    /// What must be written to clear a page of a tree, and the last pages of its long values.
    async fn clearing_of(
        &self,
        number: PageNumber,
        page: &Page,
    ) -> Result<BTreeMap<PageNumber, Page>, PageError> {
        let mut cleared = page.clone();
        btree::clear_gap(number, Page::make_mut(&mut cleared), 0);
        let mut writes = BTreeMap::from_iter((cleared != *page).then_some((number, cleared)));
        for (mut next, mut bytes) in btree::long_values(number, page) {
            while (2..=self.0.length()).contains(&next) {
                let page = self.read(&[next]).await?.remove(0);
                if bytes <= OVERFLOW_BYTES {
                    writes.extend(cleared_after(&page, 4 + bytes).map(|cleared| (next, cleared)));
                    break;
                }
                (next, bytes) = (number_at(&page[..], 0).expect("within the page"), bytes - OVERFLOW_BYTES);
            }
        }
        Ok(writes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        PAGE_SIZE,
        image::{Generation, Version},
        page::copy_of,
    };

    /// One of SQLite's files with deleted rows in all the unused parts of its trees, as the beginning of one of a terabyte.
    struct Large {
        path: std::path::PathBuf,
        sqlite: rusqlite::Connection,
    }

    impl Large {
        fn new(name: &str) -> Self {
            let path = std::env::temp_dir().join(format!("bucketbound-{name}-{}", std::process::id()));
            let sqlite = rusqlite::Connection::open(&path).unwrap();
            let large = Self { path, sqlite };
            large.run(
                "PRAGMA synchronous = OFF; PRAGMA secure_delete = ON; BEGIN;
                 CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE INDEX by_v ON t (v);
                 WITH RECURSIVE s (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s WHERE n < 3000)
                 INSERT INTO t SELECT n * 1237 % 3001, (n * 761 % 3001) || replace(
                     hex(zeroblob(iif(n % 49, 1 + n % 20, 400))), '0', iif(n % 2, '<gone>', '<kept>')) FROM s;
                 DELETE FROM t WHERE instr(v, '<gone>'); COMMIT",
            );
            let mut file = std::fs::read(&large.path).unwrap();
            for page in file
                .chunks_mut(PAGE_SIZE)
                .filter(|it| it[0] != 0 || it.windows(6).any(|it| it == b"<kept>"))
                .skip(1)
            {
                // Among the cells, SQLite itself zeroes what it frees.
                let cells =
                    if page[0] == 0 { PAGE_SIZE } else { u16::from_be_bytes([page[5], page[6]]).into() };
                if let Some(at) = page[..cells].windows(32).position(|it| it == [0; 32]) {
                    page[at + 16..][..6].copy_from_slice(b"<gone>");
                }
            }
            std::fs::write(&large.path, file).unwrap();
            large
        }

        fn run(&self, sql: &str) {
            self.sqlite.execute_batch(sql).unwrap();
        }

        fn image(&self) -> Image {
            let mut version = Version::empty(Generation::next());
            let file = std::fs::read(&self.path).unwrap();
            (1..).zip(file.chunks(PAGE_SIZE)).for_each(|(number, page)| version.write(number, copy_of(page)));
            (version.header, version.page_count) = (*file.first_chunk().unwrap(), 1 << 28);
            version.into()
        }

        fn rows(&self) -> String {
            let sqlite = rusqlite::Connection::open(&self.path).unwrap();
            let ask = |sql| sqlite.query_row(sql, (), |row| row.get::<_, String>(0)).unwrap();
            assert_eq!(ask("PRAGMA integrity_check"), "ok");
            ask("SELECT group_concat(id || hex(v)) FROM t NOT INDEXED")
        }

        /// Clears what a walk of `walked` finds. Returns how many of those pages had moved.
        async fn clear(&self, walked: &Image) -> usize {
            let (rows, mut walk, mut tip, mut moved) = (self.rows(), walked.walk_trees(), self.image(), 0);
            while let Some(siblings) = walk.step().await.unwrap() {
                let (cleared, left) = tip.with_cleared_siblings(&siblings).await.unwrap();
                (tip, moved) = (cleared.unwrap_or(tip), moved + left.len());
            }
            let pages = (1..).map_while(|number| tip.0.own(number));
            std::fs::write(&self.path, Vec::from_iter(pages.flat_map(|page| page.to_vec()))).unwrap();
            assert!(self.rows() == rows, "a row has changed");
            moved
        }

        fn has_deleted_rows(&self) -> bool {
            std::fs::read(&self.path).unwrap().windows(6).any(|it| it == b"<gone>")
        }
    }

    impl Drop for Large {
        fn drop(&mut self) {
            let _ = std::fs::remove_file(&self.path);
        }
    }

    #[tokio::test]
    async fn a_walk_leaves_no_deleted_row_in_the_trees_of_a_large_file() {
        let large = Large::new("walked");
        assert!(large.has_deleted_rows());
        assert_eq!(large.clear(&large.image()).await, 0);
        assert!(!large.has_deleted_rows());
    }

    /// A tree that has left the schema stands for pages that only look as they did, as those of a long value could.
    #[tokio::test]
    async fn a_page_that_has_left_its_tree_since_the_walk_is_not_touched() {
        let large = Large::new("moved");
        let walked = large.image();
        large.run("PRAGMA writable_schema = ON; DELETE FROM sqlite_schema");
        let (mut walk, tip, mut found) = (walked.walk_trees(), large.image(), 0);
        while let Some(siblings) = walk.step().await.unwrap() {
            if !siblings.are_of_schema {
                let (cleared, moved) = tip.with_cleared_siblings(&siblings).await.unwrap();
                assert!(cleared.is_none() && moved == siblings.numbers);
                found += moved.len();
            }
        }
        assert!(found > 0);
    }
}
