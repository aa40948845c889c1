#include "reference/plain_namer.h"

#include <optional>

namespace patchcensus {

PlainNamer::PlainNamer(const Frame& frame)
    : bounds_(frame.bounds),
      rule_(frame.rule),
      wraps_(frame.wraps),
      row_(bounds_.row),
      above_(bounds_.cols + 2),
      here_(above_) {}

std::vector<Place> PlainNamer::add_row(const std::vector<Code>& codes) {
  std::vector<Place> names(codes.size());
  here_.front() = Cell();
  for (size_t x = 1; x <= codes.size(); ++x) {
    add_cell(x, codes[x - 1]);
    if (codes[x - 1] != no_data) names[x - 1] = first_cell_[lowest_joined_to(here_[x].number)];
  }
  if (wraps_) join_ends();
  above_.swap(here_);
  if (++row_ == bounds_.end_row()) {
    row_ = bounds_.row;
    next_number_ = 0;
    above_.assign(above_.size(), Cell());
  }
  return names;
}

void PlainNamer::add_cell(size_t x, Code code) {
  here_[x].code = code;
  if (code == no_data) return;
  std::optional<size_t> number;
  const auto look_at = [&](const Cell& neighbour) {
    if (neighbour.code != code) return;
    const size_t other = lowest_joined_to(neighbour.number);
    if (number) joined_to_[std::max(*number, other)] = std::min(*number, other);
    number = std::min(number.value_or(other), other);
  };
  look_at(here_[x - 1]);
  look_at(above_[x]);
  if (rule_ == Connectivity::eight) {
    look_at(above_[x - 1]);
    look_at(above_[x + 1]);
  }
  here_[x].number = number ? *number : next_number_++;
  if (here_[x].number < joined_to_.size()) return;
  joined_to_.push_back(here_[x].number);
  first_cell_.push_back(place_of(bounds_.col + static_cast<int64_t>(x) - 1, row_));
}

void PlainNamer::join_ends() {
  const Cell last = here_.front() = here_[here_.size() - 2];
  const Cell first = here_.back() = here_[1];
  if (first.code == no_data || first.code != last.code) return;
  const auto [low, high] =
      std::minmax({lowest_joined_to(first.number), lowest_joined_to(last.number)});
  joined_to_[high] = low;
}

size_t PlainNamer::lowest_joined_to(size_t number) {
  while (joined_to_[number] != number) number = joined_to_[number] = joined_to_[joined_to_[number]];
  return number;
}

}  // namespace patchcensus
