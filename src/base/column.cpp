#include "base/column.h"

#include <vector>

namespace patchcensus {

void write_column(Writer& out, std::span<const uint32_t> values) {
  std::string plane;
  for (int shift = 0; shift < 32; shift += 8) {
    while (!values.empty() && values.back() >> shift == 0) values = values.first(values.size() - 1);
    plane.resize(values.size());
    char* const __restrict bytes = plane.data();
    for (size_t i = 0; i < values.size(); ++i) bytes[i] = static_cast<char>(values[i] >> shift);
    out.text(plane);
  }
}

void write_wide_column(Writer& out, std::span<const uint64_t> values) {
  std::vector<uint32_t> half(values.size());
  for (const int shift : {0, 32}) {
    for (size_t i = 0; i < values.size(); ++i) half[i] = static_cast<uint32_t>(values[i] >> shift);
    write_column(out, half);
  }
}

}  // namespace patchcensus
