#include "history/pack_history.h"

#include "base/pulse.h"

namespace patchcensus {
namespace {

// A city takes about 15 MB in 40 years. Noise would take 17 MB in each.
constexpr size_t most_bytes_of_a_pack_history = 32 << 20;

uint64_t checksum_of_cells(const Cells& cells) {
  return checksum({reinterpret_cast<const char*>(cells.data()), cells.rect().cell_count()});
}

std::string uniform_block(Code code) {
  Cells cell;
  cell.reset({0, 0, 1, 1});
  cell.fill(cell.rect(), 0);
  cell.palette[0] = code;
  return encode_block(cell, cell.rect()).bytes;
}

// A reader's palette names no others.
bool has_only(std::span<const Code> classes, std::string_view stored, const Rect& block) {
  thread_local BlockRuns runs;
  return open_block(stored, block, runs) && std::ranges::all_of(runs.codes, [&](Code code) {
           return code == no_data || std::ranges::binary_search(classes, code);
         });
}

}  // namespace

PackHistoryWriter::PackHistoryWriter(const HistoryHead& head, const Rect& pack)
    : pack_(pack), bytes_(head.codes, none_) {
  for (const Rect& block : blocks_of(pack)) blocks_.push_back({block});
}

Result<> PackHistoryWriter::add_year(const PackEntry& entry, std::string_view stored,
                                     std::span<const Code> classes) {
  Pack pack;
  pack.bytes = entry.uniform ? uniform_block(*entry.uniform) : std::string(stored);
  if (!entry.uniform) {
    if (stored.size() != entry.size_bytes) return fail(Problem::damaged, "has the wrong size");
    TRY(pack.open(pack_, entry));
  }
  Cells decoded;
  for (size_t number = 0; Block & block : blocks_) {
    const std::string_view bytes = entry.uniform ? pack.bytes : pack.block(number++);
    if (!has_only(classes, bytes, block.rect) || !bytes_.decode(bytes, block.rect, decoded))
      return fail(Problem::damaged, "holds a block that cannot be decoded");
    const std::span<const uint8_t> cells(decoded.data(), block.rect.cell_count());
    block.writer.add_year(bytes, cells, block.cells);
    block.cells.assign(cells.begin(), cells.end());
    block.checksums.push_back(checksum_of_cells(decoded));
  }
  return {};
}

bool PackHistoryWriter::is_too_large() const {
  size_t bytes = 0;
  for (const Block& block : blocks_) bytes += block.writer.size_bytes();
  return bytes > most_bytes_of_a_pack_history;
}

PackHistoryWriter::Block& PackHistoryWriter::block_at(const Rect& rect) {
  return blocks_[number_of_block(pack_, rect)];
}

bool PackHistoryWriter::has_every_year(std::string_view record, const Block& block) const {
  BlockHistory history;
  if (!history.open(record, block.rect, block.checksums.size())) return false;
  for (size_t year = 0; year < block.checksums.size(); ++year) {
    const Cells* const cells = history.cells_in(year, bytes_);
    if (cells == nullptr || checksum_of_cells(*cells) != block.checksums[year]) return false;
  }
  return true;
}

Result<PackHistoryWriter::Finished> PackHistoryWriter::finish(uint64_t key) {
  Finished finished;
  if (is_too_large()) return finished;
  for (Block& block : blocks_) block.cells = std::vector<uint8_t>();
  for (size_t number = 0; const Rect& tile : tiles_of(pack_, history_tile)) {
    show_life();
    const std::vector<Rect> blocks = blocks_of(tile);
    std::vector<std::string> records(blocks.size());
    for (size_t i = 0; i < blocks.size(); ++i) records[i] = block_at(blocks[i]).writer.take();
    const std::string bytes = encode_tile(key, tile, records);
    for (size_t i = 0; i < blocks.size(); ++i) {
      if (has_every_year(block_of_tile(bytes, i), block_at(blocks[i]))) continue;
      return fail(Problem::failed,
                  "The history of {} differs from its cells; please report this as a bug.",
                  to_string(blocks[i]));
    }
    finished.bytes += bytes;
    std::ranges::fill(std::span(finished.entry.ends).subspan(number++), finished.bytes.size());
  }
  return finished;
}

}  // namespace patchcensus
