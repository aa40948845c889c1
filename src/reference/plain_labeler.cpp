#include "reference/plain_labeler.h"

#include <optional>

namespace patchcensus {

PlainLabeler::PlainLabeler(const Frame& frame)
    : bounds_(frame.bounds),
      rule_(frame.rule),
      wraps_(frame.wraps),
      ground_(frame.ground),
      row_(bounds_.row),
      above_(bounds_.cols + 2),
      here_(above_) {}

std::vector<Patch> PlainLabeler::add_row(const std::vector<Code>& codes) {
  here_.front() = Cell();
  for (size_t x = 1; x <= codes.size(); ++x) add_cell(x, codes[x - 1]);
  if (wraps_) join_ends();
  // The face after the last cell of a row that wraps is the face before its first.
  for (size_t x = 1; x < here_.size() - (wraps_ ? 1 : 0); ++x) {
    if (here_[x].code != here_[x - 1].code) count_face(here_[x], here_[x - 1], true);
    if (here_[x].code != above_[x].code) count_face(here_[x], above_[x], false);
  }
  std::vector<Patch> finished = retire_finished();
  above_.swap(here_);
  ++row_;
  return finished;
}

std::vector<Patch> PlainLabeler::finish() {
  return add_row(std::vector<Code>(bounds_.cols, no_data));
}

std::vector<Edge> PlainLabeler::edges() const {
  std::vector<Edge> edges;
  edges.reserve(edges_.size());
  for (const auto& [codes, edge] : edges_) edges.push_back(edge);
  return edges;
}

void PlainLabeler::add_cell(size_t x, Code code) {
  here_[x].code = code;
  if (code == no_data) return;
  std::optional<size_t> piece;
  const auto look_at = [&](const Cell& neighbour) {
    if (neighbour.code != code) return;
    if (!piece) piece = neighbour.piece;
    if (*piece != neighbour.piece) join(*piece, neighbour.piece);
  };
  look_at(here_[x - 1]);
  look_at(above_[x]);
  if (rule_ == Connectivity::eight) {
    look_at(above_[x - 1]);
    look_at(above_[x + 1]);
  }
  if (!piece) {
    piece = pieces_.size();
    const Place place = place_of(bounds_.col + static_cast<int64_t>(x) - 1, row_);
    pieces_.push_back({.patch = {.first = place, .code = code}, .joined_to = *piece});
  }
  here_[x].piece = whole_of(*piece);
  pieces_[here_[x].piece].patch.area_cells += 1;
  if (ground_ != nullptr) pieces_[here_[x].piece].patch.ground_area += ground_->area(row_);
}

void PlainLabeler::join_ends() {
  const Cell last = here_.front() = here_[here_.size() - 2];
  const Cell first = here_.back() = here_[1];
  if (first.code != no_data && first.code == last.code) join(first.piece, last.piece);
}

void PlainLabeler::count_face(const Cell& a, const Cell& b, bool upright) {
  uint64_t length = 0;
  if (ground_ != nullptr) length = upright ? ground_->height(row_) : ground_->width(row_);
  for (const Cell* cell : {&a, &b}) {
    if (cell->code == no_data) continue;
    Patch& patch = pieces_[whole_of(cell->piece)].patch;
    patch.perimeter_faces += 1;
    patch.upright_faces += upright ? 1 : 0;
    patch.ground_length += length;
  }
  const auto [low, high] = std::minmax(a.code, b.code);
  Edge& edge = edges_.try_emplace({low, high}, Edge{low, high}).first->second;
  edge.faces += 1;
  edge.upright_faces += upright ? 1 : 0;
  edge.ground_length += length;
}

size_t PlainLabeler::whole_of(size_t piece) {
  while (pieces_[piece].joined_to != piece) piece = pieces_[piece].joined_to;
  return piece;
}

// The larger swallows the smaller, which keeps the chains short.
void PlainLabeler::join(size_t a, size_t b) {
  a = whole_of(a);
  b = whole_of(b);
  if (a == b) return;
  if (pieces_[a].patch.area_cells < pieces_[b].patch.area_cells) std::swap(a, b);
  Patch& whole = pieces_[a].patch;
  const Patch& part = pieces_[b].patch;
  whole.first = std::min(whole.first, part.first);
  whole.area_cells += part.area_cells;
  whole.perimeter_faces += part.perimeter_faces;
  whole.upright_faces += part.upright_faces;
  whole.ground_area += part.ground_area;
  whole.ground_length += part.ground_length;
  whole.core_size += part.core_size;
  whole.cores += part.cores;
  pieces_[b].joined_to = a;
}

std::vector<Patch> PlainLabeler::retire_finished() {
  std::vector<std::optional<size_t>> kept_as(pieces_.size());
  std::vector<Piece> kept;
  for (Cell& cell : here_) {
    if (cell.code == no_data) continue;
    const size_t whole = whole_of(cell.piece);
    if (!kept_as[whole]) {
      kept_as[whole] = kept.size();
      kept.push_back({pieces_[whole].patch, kept.size()});
    }
    cell.piece = *kept_as[whole];
  }
  std::vector<Patch> finished;
  std::vector<bool> reported(pieces_.size());
  last_columns_.clear();
  for (size_t x = 1; x < above_.size(); ++x) {
    if (above_[x].code == no_data) continue;
    const size_t whole = whole_of(above_[x].piece);
    if (kept_as[whole] || reported[whole]) continue;
    reported[whole] = true;
    finished.push_back(pieces_[whole].patch);
    last_columns_.push_back(x - 1);
  }
  pieces_ = std::move(kept);
  return finished;
}

}  // namespace patchcensus
