#include "merge/squeezed.h"

#include "base/compression.h"

namespace patchcensus {
namespace {

constexpr size_t least_worthwhile_bytes = 256;
constexpr size_t greatest_ratio = 32;

std::string_view compress(std::string_view bytes) {
  // Looking for repeats is slow and finds few, so it gets the least that zstd allows.
  thread_local Compressor compressor(/*level=*/1, {{ZSTD_c_hashLog, 6}, {ZSTD_c_minMatch, 7}});
  return compressor.compress(bytes.data(), bytes.size());
}

}  // namespace

void write_squeezed(Writer& out, std::string_view column) {
  const std::string_view squeezed = column.size() < least_worthwhile_bytes ? "" : compress(column);
  const bool is_usable =
      squeezed.size() < column.size() && column.size() <= greatest_ratio * squeezed.size();
  out.text(is_usable ? squeezed : column);
  out.number(is_usable ? column.size() : 0);
}

std::string read_squeezed(Reader& in) {
  const std::string_view bytes = in.text();
  std::string column(in.number_up_to(greatest_ratio * bytes.size()), '\0');
  if (column.empty()) return std::string(bytes);
  in.require(decompress(bytes, column.data(), column.size()));
  return column;
}

}  // namespace patchcensus
