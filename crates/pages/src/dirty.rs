//! The pages that an image has changed since its snapshot, as a persistent trie.
//!
//! A busy shard keeps thousands of versions, each a few pages from the last, so versions share
//! all but the paths to those pages. The trie branches on a page number's low bits first and stops
//! as soon as the page is alone, so its depth follows the number of dirty pages and not the size of
//! the file. Every slot is stamped with the newest generation below it, so that finding what
//! changed since an ancestor visits nothing else.

use std::{
    hint::black_box,
    sync::{Arc, Weak},
};

use host::Map;

use crate::{
    delta::Patched,
    image::Generation,
    page::{PAGE_SIZE, Page, PageNumber},
};

/// Copying a node touches every child's reference count, which favours narrow nodes.
const BITS: u32 = 3;
const WIDTH: usize = 1 << BITS;

#[derive(Clone)]
pub enum Content {
    Whole(Page),
    Patched(Arc<Patched>),
}

impl Content {
    fn bytes(&self) -> usize {
        match self {
            Content::Whole(_) => PAGE_SIZE,
            Content::Patched(patched) => patched.memory_bytes,
        }
    }
}

#[derive(Clone, Default)]
enum Slot {
    #[default]
    Empty,
    Leaf(Generation, PageNumber, Content),
    Branch(Generation, Arc<Node>),
}

#[derive(Default)]
struct Node {
    len: usize,
    bytes: usize,
    slots: [Slot; WIDTH],
}

impl Node {
    /// Copying or dropping a node changes each child's reference count, and few of those are in the processor's
    /// cache. Atomic changes wait for memory one after another, but plain reads wait together, so we read first.
    fn preload_counts(&self) {
        let count = |slot: &Slot| match slot {
            Slot::Leaf(_, _, Content::Whole(page)) => Arc::strong_count(page),
            Slot::Branch(_, node) => Arc::strong_count(node),
            _ => 0,
        };
        black_box(self.slots.iter().map(count).sum::<usize>());
    }
}

impl Clone for Node {
    fn clone(&self) -> Self {
        self.preload_counts();
        Self { slots: self.slots.clone(), ..*self }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.preload_counts();
    }
}

#[derive(Clone, Default)]
pub struct Dirty(Slot);

/// What became of the nodes already pruned, so that versions that shared a node share its
/// successor too. The weak references keep addresses from being reused, and no pages alive.
#[derive(Default)]
pub struct Pruned(Map<usize, (Weak<Node>, Weak<Node>)>);

impl Dirty {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }

    pub fn get(&self, number: PageNumber) -> Option<&Content> {
        self.find(number).map(|(_, content)| content)
    }

    /// The generation in which a page was last written.
    pub fn written(&self, number: PageNumber) -> Option<Generation> {
        self.find(number).map(|(written, _)| written)
    }

    pub fn find(&self, number: PageNumber) -> Option<(Generation, &Content)> {
        let (mut slot, mut path) = (&self.0, number as usize);
        loop {
            match slot {
                Slot::Empty => return None,
                Slot::Leaf(written, found, content) => {
                    return (*found == number).then_some((*written, content));
                }
                Slot::Branch(_, node) => (slot, path) = (&node.slots[path % WIDTH], path >> BITS),
            }
        }
    }

    pub fn insert(&mut self, generation: Generation, number: PageNumber, content: Content) {
        self.0.insert(0, generation, number, content);
    }

    /// The pages written after `generation`, in order.
    pub fn since(&self, generation: Generation) -> Vec<(PageNumber, &Content)> {
        let mut found = Vec::with_capacity(8);
        self.0.collect(generation, &mut found);
        found.sort_unstable_by_key(|(number, _)| *number);
        found
    }

    /// The bytes of those pages that `other` does not share. Takes time in proportion to them.
    pub fn bytes_missing_from(&self, other: &Dirty) -> usize {
        self.0.bytes_missing_from(&other.0, 0)
    }

    /// Only the pages written after `generation`. Use one `pruned` for one generation.
    pub fn after(&self, generation: Generation, pruned: &mut Pruned) -> Dirty {
        Dirty(self.0.after(generation, pruned))
    }
}

impl Slot {
    fn len(&self) -> usize {
        match self {
            Slot::Empty => 0,
            Slot::Leaf(..) => 1,
            Slot::Branch(_, node) => node.len,
        }
    }

    fn bytes(&self) -> usize {
        match self {
            Slot::Empty => 0,
            Slot::Leaf(_, _, content) => content.bytes(),
            Slot::Branch(_, node) => node.bytes,
        }
    }

    /// Returns the bytes of what it has replaced, which are zero only if the page is new here.
    fn insert(&mut self, shift: u32, generation: Generation, number: PageNumber, content: Content) -> usize {
        let way = |number: PageNumber| (number >> shift) as usize % WIDTH;
        if let Slot::Leaf(written, other, _) = *self
            && other != number
        {
            let mut node = Node { len: 1, bytes: self.bytes(), slots: Default::default() };
            node.slots[way(other)] = std::mem::take(self);
            *self = Slot::Branch(written, Arc::new(node));
        }
        let Slot::Branch(newest, node) = self else {
            return std::mem::replace(self, Slot::Leaf(generation, number, content)).bytes();
        };
        *newest = generation.max(*newest);
        let (node, bytes) = (Arc::make_mut(node), content.bytes());
        let replaced = node.slots[way(number)].insert(shift + BITS, generation, number, content);
        node.len += usize::from(replaced == 0);
        node.bytes = node.bytes + bytes - replaced;
        replaced
    }

    fn bytes_missing_from(&self, other: &Slot, shift: u32) -> usize {
        match (self, other) {
            (Slot::Branch(_, ours), Slot::Branch(_, theirs)) if Arc::ptr_eq(ours, theirs) => 0,
            (Slot::Branch(_, ours), Slot::Branch(_, theirs)) => {
                let pairs = ours.slots.iter().zip(&theirs.slots);
                pairs.map(|(ours, theirs)| ours.bytes_missing_from(theirs, shift + BITS)).sum()
            }
            (Slot::Leaf(_, number, _), Slot::Branch(_, theirs)) => {
                self.bytes_missing_from(&theirs.slots[(number >> shift) as usize % WIDTH], shift + BITS)
            }
            (Slot::Leaf(written, number, ours), Slot::Leaf(then, same, theirs))
                if (written, number, ours.bytes()) == (then, same, theirs.bytes()) =>
            {
                0
            }
            _ => self.bytes(),
        }
    }

    fn collect<'a>(&'a self, since: Generation, found: &mut Vec<(PageNumber, &'a Content)>) {
        match self {
            Slot::Leaf(written, number, content) if *written > since => found.push((*number, content)),
            Slot::Branch(newest, node) if *newest > since => {
                node.slots.iter().for_each(|slot| slot.collect(since, found));
            }
            _ => {}
        }
    }

    fn after(&self, generation: Generation, pruned: &mut Pruned) -> Slot {
        match self {
            Slot::Leaf(written, ..) if *written > generation => self.clone(),
            Slot::Branch(newest, node) if *newest > generation => {
                let address = Arc::as_ptr(node).addr();
                let known = pruned.0.get(&address).and_then(|(_, successor)| successor.upgrade());
                let successor = known.unwrap_or_else(|| {
                    let slots = node.slots.each_ref().map(|slot| slot.after(generation, pruned));
                    let (len, bytes) =
                        (slots.iter().map(Slot::len).sum(), slots.iter().map(Slot::bytes).sum());
                    let successor = Arc::new(Node { len, bytes, slots });
                    pruned.0.insert(address, (Arc::downgrade(node), Arc::downgrade(&successor)));
                    successor
                });
                Slot::Branch(*newest, successor)
            }
            _ => Slot::Empty,
        }
    }
}
