#include "table/row_order.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace patchcensus {
namespace {

enum { class_column, row_column, col_column, cells_column, faces_column };

using Keys = std::vector<uint16_t>;   // One for each row.
using Order = std::vector<uint16_t>;  // The numbers of rows.
static_assert(max_batch_rows <= UINT16_MAX);

// A counting sort, so rows with equal keys stay in order.
void sort_by(const Keys& keys, Order& order) {
  std::vector<uint16_t> next(std::ranges::max(keys) + 1);
  for (const uint16_t key : keys) ++next[key];
  std::exclusive_scan(next.begin(), next.end(), next.begin(), uint16_t{0});
  Order sorted(order.size());
  for (const uint16_t row : order) sorted[next[keys[row]]++] = row;
  order = std::move(sorted);
}

// Exact while the batch lies within one row of packs.
Keys keys_of_rows(const IntegerValues& rows) {
  constexpr int key_bits = 12;
  const auto [first, last] = std::ranges::minmax(rows);
  const int shift = std::bit_width(static_cast<uint64_t>(last - first) >> key_bits);
  Keys keys(rows.size());
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = (rows[i] - first) >> shift;
  return keys;
}

// Small patches get a key for each area and perimeter. Larger ones seldom repeat both.
Keys keys_of_sizes(const IntegerValues& cells, const IntegerValues& faces) {
  constexpr int64_t small_cells = 32;
  constexpr int64_t keys_per_area = 64;
  constexpr int64_t small_keys = small_cells * keys_per_area;
  Keys keys(cells.size());
  for (size_t i = 0; i < keys.size(); ++i) {
    keys[i] = cells[i] < small_cells ? cells[i] * keys_per_area + faces[i] / 2 % keys_per_area
                                     : small_keys + std::min(cells[i], small_keys);
  }
  return keys;
}

Keys keys_of_runs(const TextValues& runs) {
  Keys keys;
  for (size_t run = 0; run < runs.size(); ++run) keys.insert(keys.end(), runs[run].rows, run);
  return keys;
}

template <class Value>
void copy_in_order(const std::vector<Value>& values, const Order& order, ColumnValues& column) {
  auto& copy = std::get<std::vector<Value>>(column);
  copy.resize(order.size());
  for (size_t i = 0; i < order.size(); ++i) copy[i] = values[order[i]];
}

// Rows are sorted only within their region, so the runs of region names do not change.
void copy_in_order(const TextValues& runs, const Order& /*order*/, ColumnValues& column) {
  column = runs;
}

}  // namespace

void order_by_size(const TableBatch& batch, TableBatch& ordered) {
  const auto integers = [&](size_t column) -> const IntegerValues& {
    return std::get<IntegerValues>(batch.columns[column]);
  };
  Order order(batch.rows);
  std::iota(order.begin(), order.end(), 0);
  sort_by(keys_of_rows(integers(row_column)), order);
  sort_by(keys_of_sizes(integers(cells_column), integers(faces_column)), order);
  for (const ColumnValues& column : batch.columns) {
    if (const auto* runs = std::get_if<TextValues>(&column)) sort_by(keys_of_runs(*runs), order);
  }
  ordered.rows = batch.rows;
  for (size_t i = 0; i < batch.columns.size(); ++i) {
    std::visit([&](auto& values) { copy_in_order(values, order, ordered.columns[i]); },
               batch.columns[i]);
  }
}

}  // namespace patchcensus
