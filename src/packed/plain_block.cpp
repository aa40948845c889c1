#include "packed/plain_block.h"

#include <algorithm>
#include <set>

#include "base/compression.h"
#include "grid/grid_bytes.h"

namespace patchcensus {
namespace {

std::string_view compress(const Cells& cells) {
  thread_local Compressor compressor(/*level=*/3);
  return compressor.compress(cells.data(), cells.rect().cell_count());
}

}  // namespace

std::string encode_plain_block(const Cells& cells) {
  const auto used = bytes_in_use(cells, cells.rect());
  std::set<Code> codes;
  Writer out;
  out.number(std::ranges::count(used, true));
  for (size_t byte = 0; byte < used.size(); ++byte) {
    if (!used[byte]) continue;
    out.number(byte);
    write_code(out, cells.palette[byte]);
    codes.insert(cells.palette[byte]);
  }
  out.text(codes.size() == 1 ? "" : compress(cells));
  return out.take();
}

bool decode_plain_block(std::string_view bytes, const Rect& rect, Cells& cells) {
  Reader in(bytes);
  cells.reset(rect);
  cells.palette.fill(no_data);
  size_t byte = 0;
  for (size_t left = in.number_up_to(256); left > 0; --left) {
    byte = in.number_up_to(255);
    cells.palette[byte] = read_code(in);
  }
  const std::string_view compressed = in.text();
  if (!in.finished()) return false;
  if (!compressed.empty()) return decompress(compressed, cells.data(), rect.cell_count());
  std::fill_n(cells.data(), rect.cell_count(), static_cast<uint8_t>(byte));
  return true;
}

}  // namespace patchcensus
