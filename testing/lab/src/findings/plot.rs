//! Figures over the seconds of a run, drawn as SVG with the faults marked.

use anyhow::Result;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

const FAULT: RGBColor = RGBColor(200, 40, 40);
const GRID: RGBColor = RGBColor(230, 232, 235);
const INK: RGBColor = RGBColor(90, 96, 104);
/// More names than this would be drawn over each other.
const MOST_FAULTS_NAMED: usize = 8;

/// One figure over time.
pub struct Line {
    pub name: &'static str,
    pub colour: RGBColor,
    /// Seconds from the start, and the value then.
    pub points: Vec<(f64, f64)>,
}

/// How values are placed on the vertical axis.
#[derive(Clone, Copy)]
pub enum Scale {
    /// Evenly, from zero.
    Linear,
    /// By powers of ten, from 1 ms to 10 s, with a line at each of these limits. A value outside
    /// that range is drawn at its edge.
    Milliseconds(&'static [(f64, &'static str)]),
}

/// What all the plots of one run share.
pub struct Timeline {
    pub end_s: f64,
    /// When each struck, and its name.
    pub faults: Vec<(f64, String)>,
}

impl Timeline {
    pub fn plot(&self, size: (u32, u32), scale: Scale, lines: &[Line]) -> Result<String> {
        let highest = lines.iter().flat_map(|it| &it.points).map(|it| it.1).fold(0.0, f64::max);
        let (top, limits) = match scale {
            Scale::Linear => ((1.15 * highest).max(4.0), &[][..]),
            Scale::Milliseconds(limits) => (4.0, limits),
        };
        let label = |colour: RGBColor, side| {
            ("sans-serif", 15).into_font().color(&colour).pos(Pos::new(side, VPos::Top))
        };
        let mut svg = String::new();
        {
            let area = SVGBackend::with_string(&mut svg, size).into_drawing_area();
            let mut builder = ChartBuilder::on(&area);
            builder.margin(10).margin_right(20).x_label_area_size(22).y_label_area_size(60);
            let mut chart = builder.build_cartesian_2d(0.0..self.end_s, 0.0..top)?;
            let mut mesh = chart.configure_mesh();
            mesh.disable_x_mesh().max_light_lines(0).bold_line_style(GRID).axis_style(GRID);
            mesh.label_style(("sans-serif", 15).into_font().color(&INK)).x_labels(8).y_labels(5);
            mesh.x_label_formatter(&|second| format!("{second} s"))
                .y_label_formatter(&|height| scale.name(*height))
                .draw()?;
            for &(ms, name) in limits {
                let y = scale.height(ms);
                chart.draw_series(DashedLineSeries::new(
                    [(0.0, y), (self.end_s, y)],
                    4,
                    4,
                    INK.into(),
                ))?;
                let name = Text::new(name, (5, 4), label(INK, HPos::Left));
                chart.draw_series([EmptyElement::at((0.0, y)) + name])?;
            }
            for (at, name) in &self.faults {
                chart.draw_series(LineSeries::new([(*at, 0.0), (*at, top)], FAULT))?;
                if self.faults.len() <= MOST_FAULTS_NAMED {
                    let name = Text::new(name.clone(), (-5, 3), label(FAULT, HPos::Right));
                    chart.draw_series([EmptyElement::at((*at, top)) + name])?;
                }
            }
            for line in lines {
                let points = line.points.iter().map(|&(at, value)| (at, scale.height(value)));
                chart.draw_series(LineSeries::new(points, line.colour.stroke_width(2)))?;
            }
            area.present()?;
        }
        Ok(svg)
    }
}

impl Scale {
    fn height(self, value: f64) -> f64 {
        match self {
            Scale::Linear => value,
            Scale::Milliseconds(_) => value.clamp(1.0, 10_000.0).log10(),
        }
    }

    fn name(self, height: f64) -> String {
        match self {
            Scale::Linear => format!("{height}"),
            Scale::Milliseconds(_) if height < 3.0 => format!("{:.0} ms", 10_f64.powf(height)),
            Scale::Milliseconds(_) => format!("{:.0} s", 10_f64.powf(height - 3.0)),
        }
    }
}
