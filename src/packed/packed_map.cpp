#include "packed/packed_map.h"

#include <algorithm>

#include "grid/paste.h"
#include "packed/block.h"
#include "store/file_reader.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

tl::unexpected<Error> damaged(const std::string& key, std::string_view flaw) {
  return damaged_object(key, flaw, import_again);
}

thread_local BytesRead bytes_read;

// A thread reads a pack's blocks one after another, so it keeps the pack that it read last.
struct HeldPack {
  std::string key;
  std::string bytes;
  std::vector<std::string_view> blocks;
};

}  // namespace

Result<std::unique_ptr<PackedMap>> PackedMap::open(std::shared_ptr<Store> store, std::string folder,
                                                   std::shared_ptr<DiskCache> cache) {
  TRY_ASSIGN(Manifest manifest,
             read_promised(*store, folder + manifest_name, import_again, decode_manifest));
  return std::unique_ptr<PackedMap>(
      new PackedMap(std::move(store), std::move(cache), std::move(folder), std::move(manifest)));
}

std::optional<Code> PackedMap::uniform_code(const Rect& rect) const {
  const PackGrid grid = manifest_.grid();
  const auto code = manifest_.packs[grid.index_at(rect.col, rect.row)].uniform;
  const auto same = [&](size_t index) { return manifest_.packs[index].uniform == code; };
  return code && std::ranges::all_of(grid.touching(rect), same) ? code : std::nullopt;
}

Result<> PackedMap::read(const Rect& rect, Cells& cells) const {
  const auto whole_block = [&](const Rect& part) {
    return intersect(tile_at(part.col, part.row, chunk_shape()), info().rect());
  };
  if (rect == whole_block(rect)) return read_block(rect, cells);
  thread_local Cells block;
  Paste paste(rect, cells);
  for (const Rect& part : blocks_of(rect)) {
    TRY(read_block(whole_block(part), block));
    TRY(paste.add(block));
  }
  return {};
}

Result<> PackedMap::read_block(const Rect& block, Cells& cells) const {
  const size_t index = manifest_.grid().index_at(block.col, block.row);
  const PackEntry& entry = manifest_.packs[index];
  if (entry.uniform) {
    cells.reset(block);
    cells.palette.fill(no_data);
    cells.palette[0] = *entry.uniform;
    std::fill_n(cells.data(), block.cell_count(), 0);
    return {};
  }

  thread_local HeldPack held;
  const std::string key = folder_ + pack_name(index, entry.checksum);
  if (held.key != key) {
    held.key.clear();
    held.bytes.resize(entry.size_bytes);
    TRY(read_object(key, [&](const ReadAt& read_at) -> Result<> {
      if (read_at(0, held.bytes) && seal_of(held.bytes) == entry.checksum && is_intact(held.bytes))
        return {};
      return fail(Problem::damaged, "does not match its checksum");
    }));
    auto blocks = decode_pack(held.bytes);
    if (!blocks) return damaged(key, blocks.error().message);
    held.blocks = std::move(*blocks);
    held.key = key;
  }
  const auto rects = blocks_of(manifest_.grid().rect_of(index));
  const auto at = static_cast<size_t>(std::ranges::find(rects, block) - rects.begin());
  if (at >= held.blocks.size() || !decode_block(held.blocks[at], block, cells)) {
    return damaged(key, "holds a block that cannot be decoded");
  }
  return {};
}

Result<> PackedMap::read_graph(size_t index, const Reclass& reclass, Connectivity rule,
                               LoadedGraph& graph) const {
  const GraphEntry& entry = *manifest_.packs[index].graph;
  return read_object(folder_ + graph_name(index, entry.checksum), [&](const ReadAt& read_at) {
    return load_graph(read_at, entry, reclass, rule, graph);
  });
}

Result<> PackedMap::read_chips(size_t index, Strips wanted, PackChips& chips) const {
  const PackEntry& pack = manifest_.packs[index];
  const Rect rect = manifest_.grid().rect_of(index);
  if (pack.uniform) {
    chips.fill(rect, *pack.uniform);
    return {};
  }
  return read_object(folder_ + chips_name(index, pack.chips->checksum), [&](const ReadAt& read_at) {
    return chips.load(read_at, *pack.chips, rect, wanted);
  });
}

std::string PackedMap::usual_key(size_t index) const {
  const PackEntry& entry = manifest_.packs[index];
  return folder_ + (entry.graph ? graph_name(index, entry.graph->checksum)
                                : pack_name(index, entry.checksum));
}

bool PackedMap::has_cached(const std::vector<size_t>& packs) const {
  return std::ranges::all_of(packs, [&](size_t index) {
    return manifest_.packs[index].uniform || (cache_ && cache_->file_of(usual_key(index)));
  });
}

std::vector<size_t> PackedMap::worth_prefetching(std::vector<size_t> packs) const {
  uint64_t size_bytes = 0;
  for (const size_t index : packs) {
    const PackEntry& entry = manifest_.packs[index];
    if (!entry.uniform) size_bytes += entry.graph ? entry.graph->size_bytes : entry.size_bytes;
  }
  if (!cache_ || size_bytes > cache_->budget_bytes() / 2) return {};
  std::erase_if(packs, [&](size_t index) { return has_cached({index}); });
  return packs;
}

Result<> PackedMap::prefetch(size_t index) const {
  if (has_cached({index})) return {};  // A job has read it meanwhile.
  const std::string key = usual_key(index);
  TRY_ASSIGN(const std::string bytes, fetch(key));
  cache_->put(key, bytes);
  return {};
}

Result<> PackedMap::read_object(const std::string& key,
                                const std::function<Result<>(const ReadAt&)>& use) const {
  const auto use_file = [&](const std::filesystem::path& path, bool is_stores) {
    const FileReader file(path);
    return use([&](uint64_t offset, std::span<char> into) {
      (is_stores ? bytes_read.from_store : bytes_read.from_cache) += into.size();
      return file.read_at(offset, into);
    });
  };
  // A copy that proves bad is replaced below.
  if (const auto copy = cache_ ? cache_->file_of(key) : std::nullopt) {
    if (use_file(*copy, false)) return {};
  } else if (const auto file = store_->file_of(key); file && use_file(*file, true)) {
    return {};
  }
  TRY_ASSIGN(const std::string bytes, fetch(key));
  const Result<> outcome = use([&](uint64_t offset, std::span<char> into) {
    return offset <= bytes.size() && bytes.copy(into.data(), into.size(), offset) == into.size();
  });
  if (!outcome) return damaged(key, outcome.error().message);
  if (cache_) cache_->put(key, bytes);
  return {};
}

Result<std::string> PackedMap::fetch(const std::string& key) const {
  auto bytes = get_promised(*store_, key, import_again);
  if (bytes) bytes_read.from_store += bytes->size();
  return bytes;
}

BytesRead bytes_read_by_thread() {
  return bytes_read;
}

}  // namespace patchcensus
