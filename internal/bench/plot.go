package bench

import (
	"bytes"
	"fmt"
	"html"
	"io"
	"math"
)

// The plot's frame, in pixels.
const (
	plotWidth, plotHeight = 960.0, 400.0
	plotLeft, plotRight   = 70.0, plotWidth - 20
	plotTop, plotBottom   = 80.0, plotHeight - 45
)

// WriteSVG plots each second's p50 and p99 over all writes, on a log scale, with the faults shaded.
func (r *Report) WriteSVG(out io.Writer) error {
	least, most := math.Inf(1), 1.0
	for _, s := range r.Seconds {
		if s.Waits.Count() > 0 {
			least, most = min(least, s.Waits.Percentile(50)), max(most, s.Waits.Percentile(99))
		}
	}
	high := math.Ceil(math.Log10(most))
	low := min(math.Floor(math.Log10(max(least, 0.1))), high-1)
	length := float64(max(len(r.Seconds), 1))
	x := func(second float64) float64 { return plotLeft + (plotRight-plotLeft)*min(max(second/length, 0), 1) }
	y := func(ms float64) float64 {
		return plotBottom - (plotBottom-plotTop)*(max(math.Log10(ms), low)-low)/(high-low)
	}

	var b bytes.Buffer
	text := func(x, y float64, anchor, colour, s string) {
		fmt.Fprintf(&b, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(s))
	}
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %v %v" font-family="sans-serif" font-size="12">`+"\n"+
		`<rect width="100%%" height="100%%" fill="white"/>`+"\n", plotWidth, plotHeight)
	text(plotLeft, 20, "start", "black", r.Title())
	for _, s := range r.Stalls {
		from, to := x(s.Start.Sub(r.Start).Seconds()), x(s.End.Sub(r.Start).Seconds())
		fmt.Fprintf(&b, `<rect x="%.1f" y="%v" width="%.1f" height="%v" fill="#fbe3c8"/>`+"\n", from, plotTop, max(to-from, 2), plotBottom-plotTop)
		text((from+to)/2, plotTop-20, "middle", "#9a4b00", s.Name)
		text((from+to)/2, plotTop-6, "middle", "#9a4b00", fmt.Sprintf("%.1f s", s.LongestMS/1000))
	}
	if len(r.Stalls) > 0 {
		text(plotLeft, 38, "start", "#9a4b00", "Shaded: a fault, under the longest stall of other writers. The lines include the victims' own clients.")
	}
	for decade := low; decade <= high; decade++ {
		ms := math.Pow(10, decade)
		fmt.Fprintf(&b, `<path d="M%v %.1fH%v" stroke="#ddd"/>`+"\n", plotLeft, y(ms), plotRight)
		text(plotLeft-6, y(ms)+4, "end", "#555", fmt.Sprintf("%g ms", ms))
	}
	step := 10 * math.Ceil(length/120)
	for second := 0.0; second <= length; second += step {
		text(x(second), plotBottom+16, "middle", "#555", fmt.Sprintf("%g s", second))
	}
	for i, line := range []struct {
		percentile float64
		colour     string
	}{{50, "#7aa6c9"}, {99, "#123f66"}} {
		fmt.Fprintf(&b, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, line.colour)
		for second, s := range r.Seconds {
			if s.Waits.Count() > 0 {
				fmt.Fprintf(&b, "%.1f,%.1f ", x(float64(second)+0.5), y(s.Waits.Percentile(line.percentile)))
			}
		}
		b.WriteString(`"/>` + "\n")
		text(plotLeft+300*float64(i), plotHeight-8, "start", line.colour, fmt.Sprintf("— p%g of the writes due in each second", line.percentile))
	}
	b.WriteString("</svg>\n")
	_, err := b.WriteTo(out)
	return err
}
