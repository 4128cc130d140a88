//! Line charts as SVG: panels stacked over one shared x axis, such as time or load.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::{coord::Shift, prelude::*};

/// Okabe and Ito's palette, which colour-blind readers can tell apart.
const COLORS: [RGBColor; 7] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
    RGBColor(0, 0, 0),
];
const GREY: RGBColor = RGBColor(110, 110, 110);
const FONT: &str = "sans-serif";
const CHART_WIDTH: u32 = 820;
const PANEL_HEIGHT: u32 = 280;
const TITLE_HEIGHT: u32 = 40;

#[derive(Clone, Debug, Default)]
pub struct Figure {
    pub title: String,
    pub x_label: String,
    pub panels: Vec<Panel>,
    pub marks: Vec<Mark>,
}

#[derive(Clone, Debug, Default)]
pub struct Panel {
    pub y_label: String,
    pub logarithmic: bool,
    /// A dashed horizontal line, such as a latency target.
    pub limit: Option<f64>,
    pub series: Vec<Series>,
}

#[derive(Clone, Debug, Default)]
pub struct Series {
    pub name: String,
    pub points: Vec<(f64, f64)>,
}

impl Series {
    pub fn new(name: impl Into<String>, points: impl IntoIterator<Item = (f64, f64)>) -> Self {
        Self { name: name.into(), points: points.into_iter().collect() }
    }
}

/// A stretch of the x axis, such as a fault, shaded in every panel. An instant has `from == to`.
#[derive(Clone, Debug, Default)]
pub struct Mark {
    pub label: String,
    pub from: f64,
    pub to: f64,
}

impl Figure {
    pub fn save(&self, path: &Path) -> Result<()> {
        std::fs::write(path, self.to_svg()?).with_context(|| format!("writing {}", path.display()))
    }

    fn to_svg(&self) -> Result<String> {
        let mut svg = String::new();
        {
            let height = TITLE_HEIGHT + PANEL_HEIGHT * self.panels.len() as u32;
            let names = self.panels.iter().flat_map(|panel| &panel.series).map(|series| series.name.len());
            let width = CHART_WIDTH + 40 + 7 * names.max().unwrap_or(0) as u32;
            let page = SVGBackend::with_string(&mut svg, (width, height)).into_drawing_area();
            page.fill(&WHITE)?;
            let areas = page.titled(&self.title, (FONT, 22))?.split_evenly((self.panels.len(), 1));
            for (index, area) in areas.iter().enumerate() {
                self.draw_panel(index, area)?;
            }
            page.present()?;
        }
        Ok(svg)
    }

    fn draw_panel(&self, index: usize, area: &DrawingArea<SVGBackend, Shift>) -> Result<()> {
        let panel = &self.panels[index];
        let scale = |y: f64| if panel.logarithmic { y.max(0.1).log10() } else { y };
        let all_points = self.panels.iter().flat_map(|panel| &panel.series).flat_map(|series| &series.points);
        let right = all_points.map(|point| point.0).fold(1.0, f64::max) * 1.02;
        let points = panel.series.iter().flat_map(|series| &series.points);
        let heights = points.map(|point| point.1).chain(panel.limit).map(scale);
        let highest = heights.clone().fold(1.0, f64::max);
        let (bottom, top) = match panel.logarithmic {
            true => (heights.fold(highest, f64::min).floor(), (highest + 0.2).ceil()),
            false => (0.0, highest * 1.2),
        };

        let (area, legend) = area.split_horizontally(CHART_WIDTH);
        let mut chart = ChartBuilder::on(&area)
            .margin(10)
            .margin_right(30)
            .x_label_area_size(40)
            .y_label_area_size(80)
            .build_cartesian_2d(0.0..right, bottom..top)?;
        chart
            .configure_mesh()
            .light_line_style(TRANSPARENT)
            .bold_line_style(GREY.mix(0.15))
            .label_style((FONT, 15))
            .x_desc(if index + 1 == self.panels.len() { &self.x_label } else { "" })
            .y_desc(&panel.y_label)
            .y_labels(if panel.logarithmic { (top - bottom) as usize + 1 } else { 6 })
            .x_label_formatter(&|x| label(*x))
            .y_label_formatter(&|y| label(if panel.logarithmic { 10f64.powf(*y) } else { *y }))
            .draw()?;

        for (row, mark) in self.marks.iter().enumerate() {
            let (from, to) = (mark.from.min(right), mark.to.min(right));
            chart.draw_series([Rectangle::new([(from, bottom), (to, top)], GREY.mix(0.15).filled())])?;
            chart.draw_series(LineSeries::new([(from, bottom), (from, top)], GREY))?;
            if index == 0 {
                // Staggered, so that close marks stay legible.
                let text = Text::new(mark.label.clone(), (4, 2 + 13 * (row % 4) as i32), (FONT, 14));
                chart.draw_series([EmptyElement::at((from, top)) + text])?;
            }
        }
        if let Some(limit) = panel.limit.map(scale) {
            chart.draw_series(DashedLineSeries::new([(0.0, limit), (right, limit)], 6, 4, GREY.into()))?;
        }
        for (row, (series, color)) in (0..).zip(panel.series.iter().zip(COLORS.iter().cycle())) {
            let points = series.points.iter().map(|&(x, y)| (x, scale(y)));
            let dots = if series.points.len() <= 20 { 3 } else { 0 };
            chart.draw_series(LineSeries::new(points, color.filled().stroke_width(2)).point_size(dots))?;
            let y = 20 + 20 * row;
            legend.draw(&PathElement::new([(0, y), (18, y)], color.stroke_width(2)))?;
            legend.draw(&Text::new(series.name.as_str(), (24, y - 5), (FONT, 15)))?;
        }
        Ok(())
    }
}

fn label(value: f64) -> String {
    let tidy = |value: f64| (value * 100.0).round() / 100.0;
    if value >= 10_000.0 { format!("{}k", tidy(value / 1000.0)) } else { tidy(value).to_string() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_empty_and_logarithmic_panels() {
        let series = vec![Series::new("p99 <all>", [(0.0, 0.0), (1.0, 90.0), (2.0, 4000.0)])];
        let latency = Panel { y_label: "ms".into(), logarithmic: true, limit: Some(250.0), series };
        let marks = vec![Mark { label: "kill".into(), from: 1.0, to: 1.5 }];
        let figure = Figure { panels: vec![latency, Panel::default()], marks, ..Figure::default() };
        let svg = figure.to_svg().unwrap();
        for text in ["p99 &lt;all&gt;", "kill", "1000"] {
            assert!(svg.contains(text), "{text} is missing from {svg}");
        }
    }
}
