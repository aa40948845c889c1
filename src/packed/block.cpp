#include "packed/block.h"

#include <algorithm>
#include <set>

#include "base/compression.h"
#include "grid/grid_bytes.h"
#include "packed/manifest.h"

namespace patchcensus {
namespace {

constexpr FormatTag pack_tag = "PCcel001";

std::string_view compress(const Cells& cells) {
  thread_local Compressor compressor(/*level=*/3);
  return compressor.compress(cells.data(), cells.rect().cell_count());
}

}  // namespace

std::vector<Rect> blocks_of(const Rect& rect) {
  return tiles_of(rect, {block_side, block_side});
}

EncodedBlock encode_block(const Cells& cells) {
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
  return {out.take(), {codes.begin(), codes.end()}};
}

bool decode_block(std::string_view bytes, const Rect& rect, Cells& cells) {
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

std::string encode_pack(const std::vector<EncodedBlock>& blocks) {
  Writer out;
  out.number(blocks.size());
  for (const EncodedBlock& block : blocks) out.text(block.bytes);
  return seal(pack_tag, out.take());
}

Result<std::vector<std::string_view>> decode_pack(std::string_view sealed) {
  TRY_ASSIGN(const std::string_view body, body_of(pack_tag, sealed));
  Reader in(body);
  std::vector<std::string_view> blocks(in.number_up_to(256));
  for (std::string_view& block : blocks) block = in.text();
  if (!in.finished()) return fail(Problem::damaged, "is not a well-formed pack");
  return blocks;
}

}  // namespace patchcensus
