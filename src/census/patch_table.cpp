#include "census/patch_table.h"

#include <fmt/compile.h>

#include <bit>
#include <cstring>
#include <vector>

#include "base/csv.h"

namespace patchcensus {
namespace {

constexpr size_t max_row_bytes = 256;  // Without the region, and with room to write too far.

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

// Finding the shortest digits of a double is dear, and a few sizes make most of a table.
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

char* write_row(char* out, const Patch& patch, const TableForm& form, RecentDoubles& doubles) {
  const auto count = [&](uint64_t number) {
    *out = ',';
    out = write_number(out + 1, number);
  };
  const auto measure = [&](double value) {
    *out++ = ',';
    if (form.cell.gives_metres()) out = doubles.write(out, value);
  };
  if (patch.code < 0) *out++ = '-';
  out = write_number(out, std::abs(int64_t{patch.code}));
  count(row_of(patch.first));
  count(col_of(patch.first));
  count(patch.area_cells);
  count(patch.perimeter_faces);
  measure(area_ha(form.cell, patch));
  measure(perimeter_m(form.cell, patch));
  if (form.cores) {
    measure(area_ha(form.cell, patch.core_size));
    count(patch.cores);
  }
  if (form.map_cols > 0) count(id_of(patch.first, form.map_cols));
  return out;
}

}  // namespace

std::string patch_csv_header(const TableForm& form) {
  return fmt::format("class,row,col,cells,faces,area_ha,perimeter_m{}{}{}\n",
                     form.cores ? ",core_ha,cores" : "", form.map_cols > 0 ? ",id" : "",
                     form.regions ? ",region" : "");
}

void append_patch_csv(std::span<const Patch> patches, const TableForm& form, std::string& csv,
                      const std::string& region) {
  thread_local RecentDoubles doubles;
  thread_local std::vector<char> rows;
  const std::string ending = form.regions ? "," + csv_field(region) : "";
  constexpr size_t bytes_at_a_time = 8192;
  rows.resize(std::max(rows.size(), bytes_at_a_time + max_row_bytes + ending.size()));
  char* const begin = rows.data();
  char* end = begin;
  for (const Patch& patch : patches) {
    end = std::ranges::copy(ending, write_row(end, patch, form, doubles)).out;
    *end++ = '\n';
    if (end < begin + bytes_at_a_time) continue;
    csv.append(begin, end);
    end = begin;
  }
  csv.append(begin, end);
}

}  // namespace patchcensus
