#include "packed/pack_index.h"

#include "base/room.h"
#include "graph/build.h"
#include "grid/grid_bytes.h"
#include "packed/block.h"

namespace patchcensus {
namespace {

constexpr FormatTag index_tag = "PCidx001";

// The directory's entries have a fixed size, so that its own size follows from the pack's.
struct StoredEntry {
  uint64_t checksum = 0;
  uint32_t directory_bytes = 0;
  uint32_t size_bytes = 0;
};

// A larger graph is read section by section, since a job needs only some of them. For a smaller
// one, the system calls would cost more than the bytes.
constexpr uint64_t most_bytes_read_whole = 64 << 10;

size_t graphs_in(const Rect& pack) {
  return 1 + divide_up(pack.cols, block_side) * divide_up(pack.rows, block_side);
}

}  // namespace

std::string index_name(size_t pack, const PackEntry& entry) {
  return fmt::format("{}-{:016x}.index{}", pack, entry.checksum, index_tag.substr(5));
}

uint64_t index_identity(const MapInfo& map, const Rect& pack, const PackEntry& entry) {
  Writer out;
  out.fixed(entry.checksum);
  write(out, pack);
  write(out, map.rect());
  if (map.ground) out.fixed(map.ground->grid());
  return checksum(out.take());
}

std::string build_index(const Cells& cells, const Ground* ground, uint64_t identity) {
  std::vector<Rect> rects = blocks_of(cells.rect());
  rects.insert(rects.begin(), cells.rect());
  Labeler labeler;
  Writer directory;
  directory.fixed(identity);
  std::string graphs;
  for (const Rect& rect : rects) {
    const auto graph = build_graph(cells, rect, ground, labeler);
    const GraphEntry entry = graph ? graph->entry() : GraphEntry();
    directory.fixed(StoredEntry{entry.checksum, static_cast<uint32_t>(entry.directory_bytes),
                                static_cast<uint32_t>(entry.size_bytes)});
    if (graph) graphs += graph->bytes;
  }
  return seal(index_tag, directory.take()) + graphs;
}

PackIndex::PackIndex(const std::filesystem::path& path, const Rect& pack, uint64_t identity)
    : file_(path), pack_(pack) {
  std::string sealed(
      index_tag.size() + 2 * sizeof(uint64_t) + graphs_in(pack) * sizeof(StoredEntry), '\0');
  if (!read_at(0, sealed)) return;
  Reader in(unseal(index_tag, sealed).value_or(""));
  if (in.fixed<uint64_t>() != identity) return;
  graphs_.reserve(graphs_in(pack));
  for (uint64_t offset = sealed.size(); !in.at_end(); offset += graphs_.back().entry.size_bytes) {
    const auto stored = in.fixed<StoredEntry>();
    const uint32_t directory_bytes = std::min(stored.directory_bytes, stored.size_bytes);
    graphs_.push_back({{stored.checksum, directory_bytes, stored.size_bytes}, offset});
  }
}

Result<bool> PackIndex::load(const Rect& rect, const Reclass& reclass, Connectivity rule,
                             LoadedGraph& graph) {
  const Located* const found = graph_of(rect);
  if (found == nullptr || found->entry.size_bytes == 0) return false;
  const auto& [entry, start] = *found;
  ReadAt read = [&](uint64_t offset, std::span<char> into) {
    return read_at(start + offset, into);
  };
  if (entry.size_bytes <= most_bytes_read_whole) {
    thread_local std::vector<char> room;
    make_room(room, entry.size_bytes);
    TRY(read_stretch(read, 0, {room.data(), entry.size_bytes}));
    read = [whole = std::string_view(room.data(), entry.size_bytes)](uint64_t offset,
                                                                     std::span<char> into) {
      return offset <= whole.size() && whole.copy(into.data(), into.size(), offset) == into.size();
    };
  }
  TRY(load_graph(read, entry, reclass, rule, graph));
  return true;
}

const PackIndex::Located* PackIndex::graph_of(const Rect& rect) const {
  if (rect == pack_) return &graphs_.front();
  if (rect != intersect(tile_at(rect.col, rect.row, {block_side, block_side}), pack_)) {
    return nullptr;
  }
  return &graphs_[1 + number_of_block(pack_, rect)];
}

bool PackIndex::read_at(uint64_t offset, std::span<char> into) {
  bytes_read_ += into.size();
  return file_.read_at(offset, into);
}

}  // namespace patchcensus
