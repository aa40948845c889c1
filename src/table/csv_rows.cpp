#include "table/csv_rows.h"

#include <fmt/compile.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/bytes.h"
#include "base/csv.h"

namespace patchcensus {
namespace {

// The longest number, its comma, and room for the functions below to write too far.
constexpr size_t max_number_bytes = 40;

// The digits of each number below 10,000, with zeros in front.
constexpr auto four_digits = [] {
  std::array<uint32_t, 10'000> texts{};
  for (uint32_t n = 0; n < texts.size(); ++n) {
    texts[n] = n / 1000 | n / 100 % 10 << 8 | n / 10 % 10 << 16 | n % 10 << 24;
  }
  return texts;
}();

// No branch depends on the length of the usual number. Writes up to eight bytes too far.
char* write_number(char* out, uint64_t number) {
  if (number >= 100'000'000) return fmt::format_to(out, FMT_COMPILE("{}"), number);
  const uint64_t digits = four_digits[number / 10'000] | uint64_t{four_digits[number % 10'000]}
                                                             << 32;
  const int zeros = std::countr_zero(digits | uint64_t{1} << 56) / 8;
  const uint64_t text = (digits | 0x3030303030303030) >> 8 * zeros;
  std::memcpy(out, &text, sizeof text);
  return out + 8 - zeros;
}

// Finding the shortest digits of a double is slow, and a few sizes make up most of a table.
class RecentDoubles {
 public:
  char* write(char* out, double value) {
    const auto bits = std::bit_cast<uint64_t>(value);
    Entry& entry = entries_[bits * 0x9e3779b97f4a7c15 >> (64 - table_bits)];
    if (entry.bits != bits) {
      entry.bits = bits;
      entry.size = fmt::format_to(entry.text.data(), FMT_COMPILE("{}"), value) - entry.text.data();
    }
    std::memcpy(out, entry.text.data(), entry.text.size());
    return out + entry.size;
  }

 private:
  static constexpr int table_bits = 11;

  struct Entry {
    uint64_t bits = 0;
    std::array<char, 32> text{'0'};
    std::ptrdiff_t size = 1;
  };

  std::vector<Entry> entries_ = std::vector<Entry>(size_t{1} << table_bits);
};

// Writes the fields of one column, row after row.
class FieldWriter {
 public:
  explicit FieldWriter(const ColumnValues& column) {
    if (const auto* integers = std::get_if<IntegerValues>(&column)) integers_ = integers->data();
    if (const auto* reals = std::get_if<RealValues>(&column)) reals_ = reals->data();
    if (const auto* runs = std::get_if<TextValues>(&column)) {
      for (const TextRun& run : *runs) {
        texts_.push_back({csv_field(run.text), run.rows});
        max_bytes_ = std::max(max_bytes_, texts_.back().text.size() + 1);
      }
    }
  }

  [[nodiscard]] size_t max_bytes() const { return max_bytes_; }

  char* write(char* out, size_t row, RecentDoubles& doubles) {
    if (integers_ != nullptr) {
      const auto bits = static_cast<uint64_t>(integers_[row]);
      if (integers_[row] >= 0) return write_number(out, bits);
      *out = '-';
      return write_number(out + 1, 0 - bits);
    }
    if (reals_ != nullptr) return std::isnan(reals_[row]) ? out : doubles.write(out, reals_[row]);
    while (texts_[run_].rows == 0) ++run_;
    --texts_[run_].rows;
    return std::ranges::copy(texts_[run_].text, out).out;
  }

 private:
  const int64_t* integers_ = nullptr;
  const double* reals_ = nullptr;
  TextValues texts_;  // As fields, each with the number of its rows that are still to be written.
  size_t run_ = 0;
  size_t max_bytes_ = max_number_bytes;
};

// As well-known text, in quotes. Malformed bytes give malformed text.
void append_wkt(std::string_view wkb, RecentDoubles& doubles, std::string& csv) {
  constexpr size_t opening_bytes = 5;  // The byte order and the type.
  Reader in(wkb);
  const auto list = [&](auto append_item) {
    csv += '(';
    for (auto left = in.fixed<uint32_t>(); left > 0 && in.ok(); --left) {
      append_item();
      if (left > 1) csv += ',';
    }
    csv += ')';
  };
  const auto vertex = [&] {
    std::array<char, 2 * max_number_bytes> text{};
    char* end = doubles.write(text.data(), in.fixed<double>());
    *end++ = ' ';
    csv.append(text.data(), doubles.write(end, in.fixed<double>()));
  };
  csv += "\"MULTIPOLYGON ";
  in.raw(opening_bytes);
  list([&] {
    in.raw(opening_bytes);
    list([&] { list(vertex); });
  });
  csv += '"';
}

}  // namespace

std::string csv_header(const TableSchema& schema) {
  std::string header;
  for (const TableColumn& column : schema) {
    if (column.type == ColumnType::point) continue;
    header += (header.empty() ? "" : ",") + csv_field(column.name);
  }
  return header + '\n';
}

void append_csv(const TableBatch& batch, std::string& csv) {
  constexpr size_t bytes_at_a_time = 8192;
  std::vector<FieldWriter> fields;
  size_t max_row_bytes = 0;
  for (const ColumnValues& column : batch.columns) {
    if (std::holds_alternative<PointValues>(column) ||
        std::holds_alternative<PolygonValues>(column))
      continue;
    max_row_bytes += fields.emplace_back(column).max_bytes();
  }
  const auto* polygons = std::get_if<PolygonValues>(&batch.columns.back());
  if (fields.empty() && polygons == nullptr) return;
  thread_local RecentDoubles recent;
  RecentDoubles& doubles = recent;
  std::vector<char> text(bytes_at_a_time + max_row_bytes);
  char* end = text.data();
  for (size_t row = 0; row < batch.rows; ++row) {
    for (FieldWriter& field : fields) {
      end = field.write(end, row, doubles);
      *end++ = ',';
    }
    if (polygons != nullptr) {
      csv.append(text.data(), std::exchange(end, text.data()));
      append_wkt((*polygons)[row], doubles, csv);
      csv += '\n';
      continue;
    }
    end[-1] = '\n';
    if (end < text.data() + bytes_at_a_time) continue;
    csv.append(text.data(), end);
    end = text.data();
  }
  csv.append(text.data(), end);
}

}  // namespace patchcensus
