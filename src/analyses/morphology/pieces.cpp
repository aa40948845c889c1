#include "analyses/morphology/pieces.h"

#include "grid/disjoint_sets.h"
#include "grid/grid_bytes.h"
#include "merge/hand_down.h"
#include "metrics/measure.h"

namespace patchcensus::morphology {
namespace {

void add_lines(const Rect& rect, Side side, int64_t band, std::set<Line>& lines) {
  const std::array seams{rect.row, rect.end_row(), rect.col, rect.end_col()};
  for (const Layer layer : {cores_and_gaps, patches}) {
    lines.insert({layer, is_upright(side), seams.at(side) - band});
    lines.insert({layer, is_upright(side), seams.at(side) + band - 1});
  }
}

bool circles_the_globe(const Rect& rect, const Frame& frame) {
  return frame.wraps && rect.cols == frame.bounds.cols;
}

// A rectangle that circles the globe has been joined to itself, so its summary has no lines along
// the antimeridian.
std::set<Line> lines_of_summary(const Rect& rect, Overlap overlap) {
  if (circles_the_globe(rect, overlap.frame)) overlap.frame.wraps = false;
  return overlap.lines_of(rect);
}

int64_t start_of(const Line& line, const Rect& rect, int64_t band) {
  return (line.is_upright ? rect.row : rect.col) - band;
}

// The pieces of all parts are numbered in one sequence.
class Union {
 public:
  Union(std::span<const KeyedPieces> parts, const Overlap& overlap) {
    whole.rect = box_around(parts.front().rect, parts.back().rect);
    for (const KeyedPieces& part : parts) {
      for (const auto& [line, spans] : part.lines) add(spans, keys.size(), lines_[line]);
      keys.insert(keys.end(), part.keys.begin(), part.keys.end());
    }
    sets.reset(keys.size());
    for (auto& [line, spans] : lines_) unite_along(spans);
    if (circles_the_globe(whole.rect, overlap.frame)) unite_at_antimeridian(overlap.band);
    for (uint32_t piece = 0; piece < keys.size(); ++piece) {
      Key& of_root = keys[sets.find(piece)];
      of_root = std::min(of_root, keys[piece]);
    }
    keep(lines_of_summary(whole.rect, overlap));
  }

  DisjointSets sets;
  std::vector<Key> keys;  // A root has that of its set.
  KeyedPieces whole;
  std::vector<uint32_t> roots;  // Of the whole's pieces.

 private:
  static void add(const std::vector<Span>& more, size_t first_piece, std::vector<Span>& spans) {
    for (const Span& span : more) {
      spans.push_back({span.begin, span.end, static_cast<uint32_t>(span.piece + first_piece)});
    }
    std::ranges::inplace_merge(spans, spans.end() - std::ssize(more), {}, &Span::begin);
  }

  // Spans that overlap become one.
  void unite_along(std::vector<Span>& spans) {
    size_t count = 0;
    for (const Span span : spans) {
      if (count > 0 && span.begin < spans[count - 1].end) {
        sets.unite(spans[count - 1].piece, span.piece);
        spans[count - 1].end = std::max(spans[count - 1].end, span.end);
      } else {
        spans[count++] = span;
      }
    }
    spans.resize(count);
  }

  void unite_at_antimeridian(int64_t band) {
    std::set<Line> western;
    add_lines(whole.rect, west, band, western);
    for (const Line& line : western) {
      std::vector<Span> both = lines_[line];
      add(lines_[{line.layer, true, line.at + whole.rect.cols}], 0, both);
      unite_along(both);
    }
  }

  void keep(const std::set<Line>& lines) {
    std::vector<uint32_t> number(keys.size(), no_patch);
    for (const Line& line : lines) {
      for (Span& span : whole.lines[line] = std::move(lines_[line])) {
        const uint32_t root = sets.find(span.piece);
        if (number[root] == no_patch) {
          number[root] = static_cast<uint32_t>(roots.size());
          roots.push_back(root);
          whole.keys.push_back(keys[root]);
        }
        span.piece = number[root];
      }
    }
  }

  std::map<Line, std::vector<Span>> lines_;
};

}  // namespace

std::set<Line> Overlap::lines_of(const Rect& rect) const {
  std::set<Line> lines;
  for (const Side side : all_sides) {
    if (is_seam(side, rect, frame)) add_lines(rect, side, band, lines);
  }
  return lines;
}

KeyedPieces Overlap::join(std::span<const KeyedPieces> parts) const {
  return Union(parts, *this).whole;
}

Result<std::vector<std::vector<Key>>> Overlap::hand_down(std::span<const Key> keys,
                                                         std::span<const KeyedPieces> parts) const {
  Union all(parts, *this);
  if (keys.size() != all.roots.size()) return patches_changed(all.whole.rect);
  for (size_t i = 0; i < keys.size(); ++i) all.keys[all.roots[i]] = keys[i];
  std::vector<std::vector<Key>> of_parts;
  uint32_t piece = 0;
  for (const KeyedPieces& part : parts) {
    for (Key& key : of_parts.emplace_back(part.keys.size())) key = all.keys[all.sets.find(piece++)];
  }
  return of_parts;
}

// Pieces are numbered in the order in which the spans meet them. Each span stores how far back in
// that order its piece lies, and the first span of a piece is followed by the piece's key.
void Overlap::write(Writer& out, const KeyedPieces& summary) const {
  patchcensus::write(out, summary.rect);
  uint32_t met = 0;
  for (const auto& [line, spans] : summary.lines) {
    out.number(spans.size());
    int64_t along = start_of(line, summary.rect, band);
    for (const Span& span : spans) {
      out.number(span.begin - along);
      out.number(span.end - span.begin);
      out.number(met - span.piece);
      if (span.piece == met) out.number(summary.keys[met++]);
      along = span.end;
    }
  }
}

KeyedPieces Overlap::read(Reader& in, const Rect& rect) const {
  KeyedPieces summary{.rect = rect};
  in.require(read_rect(in) == rect);
  for (const Line& line : lines_of_summary(rect, *this)) {
    int64_t along = start_of(line, rect, band);
    const int64_t end = along + (line.is_upright ? rect.rows : rect.cols) + 2 * band;
    const auto step = [&] { return along += static_cast<int64_t>(in.number_up_to(end - along)); };
    for (Span& span : summary.lines[line] = std::vector<Span>(in.count())) {
      const size_t met = summary.keys.size();
      span = {step(), step(), static_cast<uint32_t>(met - in.number_up_to(met))};
      if (span.piece == met) summary.keys.push_back(in.number());
    }
  }
  return summary;
}

}  // namespace patchcensus::morphology
