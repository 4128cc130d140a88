//! Gives the steps of an EXPLAIN ANALYZE their [tallies](super::tally). A step whose rows cannot be counted without a change to
//! the plan has no count.

use std::ops::Range;

use values::Result;

use super::{
    explain::{Explainer, Listing, Marker, Node, Role},
    selects::{Select, selects},
    tally::{self, Source, Wrapping},
};
use crate::{plan::Sql, sqlite::layout};

/// The query is planned again for each.
const MOST_TALLIES: usize = 64;

struct Analysis<'a, 'e> {
    explainer: &'a mut Explainer<'e>,
    sql: &'a Sql,
    depth: usize,
    wrappings: Vec<Wrapping>,
    /// With the markers of those wrappings.
    plan: Listing,
    /// The tally of each line.
    tallies: Vec<Option<usize>>,
    /// The steps that SQLite does not list, each with the line that it comes before.
    added: Vec<(usize, usize, Node)>,
}

/// The query's lines, with their tallies. The query is then run in a form that keeps those.
pub(super) fn analyze(explainer: &mut Explainer, sql: &Sql, depth: usize) -> Result<Vec<(usize, Node)>> {
    let plan = explainer.listing(sql, &sql.text, depth)?;
    let tallies = vec![None; plan.lines.len()];
    let mut analysis =
        Analysis { explainer, sql, depth, wrappings: Vec::new(), plan, tallies, added: Vec::new() };
    let sources = tally::sources(&sql.text);
    analysis.count_scans(&sources)?;
    let is_hidden =
        |select: &Select| sources.iter().any(|it| it.is_hidden && it.place.contains(&select.place.start));
    for select in selects(&sql.text).iter().take(MOST_TALLIES).filter(|it| !is_hidden(it)) {
        analysis.count_steps(select)?;
    }
    let Analysis { explainer, wrappings, plan: Listing { mut lines, .. }, tallies, mut added, .. } = analysis;
    explainer
        .tallies
        .counting
        .insert((*sql.text).into(), pages::Text::new(&tally::wrapped(&sql.text, &wrappings)));
    lines.iter_mut().zip(tallies).for_each(|((_, node), tally)| node.tally = tally);
    // A subquery's last step comes before its reader's next.
    added.sort_by_key(|&(before, depth, _)| (before, std::cmp::Reverse(depth)));
    added.into_iter().rev().for_each(|(before, depth, node)| lines.insert(before, (depth, node)));
    Ok(lines)
}

impl Analysis<'_, '_> {
    /// What SQLite would do with one more wrapping, if it takes that.
    fn plan_with(&mut self, wrapping: &Wrapping) -> Result<Option<Listing>> {
        let text = tally::wrapped(&self.sql.text, self.wrappings.iter().chain([wrapping]));
        let plan = self.explainer.listing(self.sql, &text, self.depth).ok();
        // SQLite may have failed for our sake, and not for this wrapping's.
        account::spend(text.len())?;
        self.explainer.runner.connection.stop_if_doomed()?;
        Ok(plan)
    }

    /// Keeps the wrapping and returns its tally, if the plan stays the same.
    fn try_out(&mut self, wrapping: impl FnOnce(usize) -> Wrapping) -> Result<Option<usize>> {
        let tally = self.explainer.tallies.rows.len();
        let wrapping = wrapping(tally);
        let Some(plan) =
            self.plan_with(&wrapping)?.filter(|it| it.lines == self.plan.lines && it.has_sound_markers())
        else {
            return Ok(None);
        };
        self.plan = plan;
        self.wrappings.push(wrapping);
        self.explainer.tallies.rows.push(0);
        Ok(Some(tally))
    }

    /// The same for one that shows in the plan, with where it does.
    fn try_marker(&mut self, wrapping: impl FnOnce(usize) -> Wrapping) -> Result<Option<Marker>> {
        let tally = self.try_out(wrapping)?;
        Ok(self.plan.markers.iter().find(|it| Some(it.tally) == tally).copied())
    }

    fn add(&mut self, name: &str, Marker { before, depth, tally, .. }: Marker) {
        self.added.push((before, depth, Node { tally: Some(tally), ..name.into() }));
    }

    fn count_scans(&mut self, sources: &[Source]) -> Result<()> {
        for (at, source) in sources.iter().enumerate().filter(|(_, it)| !it.is_hidden).take(MOST_TALLIES) {
            // A table and a copy of its rows have one alias. The copy is scanned later, as it ends later.
            let namesakes = |among: &[Source]| among.iter().filter(|it| it.alias == source.alias).count();
            let scans = scans_of(source.alias, &self.plan.lines);
            if scans.len() != namesakes(sources) {
                continue;
            }
            let (line, catalog) = (scans[namesakes(&sources[..at])], self.explainer.catalog);
            let entry = self.explainer.explained.entries.iter().find(|entry| entry.alias == source.alias);
            let table = entry.and_then(|entry| entry.table).map(|id| catalog.table(id));
            let index = self.plan.lines[line].1.members.get("Index Name");
            let is_by_key = table
                .and_then(layout::clustering_key)
                .is_some_and(|key| index.is_some_and(|it| *it == *key.name));
            for wrapping in source.wrappings(table, is_by_key, self.explainer.tallies.rows.len()) {
                self.tallies[line] = self.try_out(|_| wrapping)?;
                if self.tallies[line].is_some() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Its join, aggregate, sorts and limit.
    fn count_steps(&mut self, select: &Select) -> Result<()> {
        // A reader's conditions may be taken into it, and are then tested after ours.
        let text = &self.sql.text;
        let is_alone = select.place.end == text.len() && !select.is_operand;
        // SQLite takes a HAVING only where there is an aggregate.
        let is_one_group = !select.has_keys && self.plan_with(&Wrapping::of_groups(select, 0))?.is_some();
        let joined = match select.from_end {
            Some(end) => self.try_marker(|tally| Wrapping::of_join(select, end, tally))?,
            None => None,
        };
        let (mut to_sort, mut unique) = (joined.map(|it| it.tally), None);
        let steps = joined.map(|it| self.plan.steps_around(it)).unwrap_or_default();
        let with_role = |plan: &Listing, role| {
            Vec::from_iter(steps.iter().copied().filter(|&at| plan.lines[at].1.role == role))
        };
        let [scans, groupings, uniques, sorts] =
            [Role::Scan, Role::Grouping, Role::Unique, Role::Order].map(|role| with_role(&self.plan, role));
        if let Some(joined) = joined {
            if scans.len() > 1 {
                self.add("Nested Loop", joined);
            } else if select.has_filter
                && (is_one_group || select.is_distinct || select.has_keys && groupings.is_empty())
            {
                self.add("Filter", joined);
            }
            groupings.iter().for_each(|&at| self.tallies[at] = Some(joined.tally));
            if select.has_keys {
                to_sort = self.try_out(|tally| Wrapping::of_groups(select, tally))?;
                let before =
                    uniques.iter().chain(&sorts).min().copied().unwrap_or(self.plan.extent(joined).end);
                to_sort
                    .into_iter()
                    .for_each(|tally| self.add("Aggregate", Marker { before, tally, ..joined }));
                to_sort = to_sort.filter(|_| is_alone || select.is_limited);
            }
        }
        if !select.is_operand
            && (select.is_limited || is_one_group || select.is_distinct && is_alone)
            && let Some(given) = self.try_marker(|tally| Wrapping::of_result(select, tally))?
        {
            match (select.is_limited, is_one_group) {
                (true, _) => self.add("Limit", given),
                (false, true) => self.add("Aggregate", given),
                (false, false) => unique = Some(given.tally),
            }
        }
        uniques.iter().for_each(|&at| self.tallies[at] = unique);
        sorts.iter().for_each(|&at| self.tallies[at] = if select.is_distinct { unique } else { to_sort });
        Ok(())
    }
}

impl Listing {
    /// The lines of the SELECT that the marker is in, with those of its subqueries.
    fn extent(&self, marker: Marker) -> Range<usize> {
        let is_outside = |(depth, _): &(usize, Node)| *depth < marker.depth;
        let (earlier, later) = self.lines.split_at(marker.before);
        earlier.iter().rposition(is_outside).map_or(0, |at| at + 1)
            ..marker.before + later.iter().position(is_outside).unwrap_or(later.len())
    }

    fn steps_around(&self, marker: Marker) -> Vec<usize> {
        self.extent(marker).filter(|&at| self.lines[at].0 == marker.depth).collect()
    }

    /// Whether each stands in one place, and those of joins in their innermost loops.
    fn has_sound_markers(&self) -> bool {
        self.markers.iter().enumerate().all(|(at, &marker)| {
            let is_rival = |other: &Marker| {
                other.tally == marker.tally
                    || marker.is_of_join
                        && other.is_of_join
                        && other.depth == marker.depth
                        && self.extent(*other) == self.extent(marker)
            };
            let is_later_scan = |line: usize| line >= marker.before && self.lines[line].1.role == Role::Scan;
            !(self.markers[..at].iter().any(is_rival)
                || marker.is_of_join && self.steps_around(marker).into_iter().any(is_later_scan))
        })
    }
}

/// The lines that scan the sources with this alias. One that is looked up by several indexes is counted above those.
fn scans_of(alias: &str, lines: &[(usize, Node)]) -> Vec<usize> {
    let parent = |at: usize| lines[..at].iter().rposition(|(depth, _)| *depth < lines[at].0);
    let scans = (0..lines.len()).filter(|&at| lines[at].1.source.as_deref() == Some(alias));
    let whole = |at| {
        parent(at)
            .and_then(parent)
            .filter(|&it| lines[it].1.text == "BitmapOr" && lines[at - 1].1.text == "Subquery")
            .unwrap_or(at)
    };
    let mut scans = Vec::from_iter(scans.map(whole));
    scans.dedup();
    scans
}
