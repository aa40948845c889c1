// The index of one pack, as a file in a cache: the graph of the whole pack, and the graph of each
// of its blocks (graph/index.h). It is built from the cells and can be lost. docs/formats.md gives
// the layout.
#pragma once

#include "graph/index.h"
#include "packed/manifest.h"
#include "store/file_reader.h"

namespace patchcensus {

// The name holds the index's format, so that a new release builds its own.
[[nodiscard]] std::string index_name(size_t pack, const PackEntry& entry);

// Stands for all that a pack's index depends on, so that no other can be taken for it.
[[nodiscard]] uint64_t index_identity(const MapInfo& map, const Rect& pack, const PackEntry& entry);

// Requires: `cells` are those of one pack, and no class has two bytes.
[[nodiscard]] std::string build_index(const Cells& cells, const Ground* ground, uint64_t identity);

// An index file that is open for reading.
class PackIndex {
 public:
  PackIndex(const std::filesystem::path& path, const Rect& pack, uint64_t identity);

  [[nodiscard]] bool is_open() const { return !graphs_.empty(); }

  // As GraphIndex::load, but it fails if the file is damaged. Requires: it is open.
  [[nodiscard]] Result<bool> load(const Rect& rect, const Reclass& reclass, Connectivity rule,
                                  LoadedGraph& graph);

  [[nodiscard]] uint64_t bytes_read() const { return bytes_read_; }

 private:
  struct Located {
    GraphEntry entry;  // Of no size where the cells are too close to noise for a graph.
    uint64_t offset = 0;
  };

  [[nodiscard]] const Located* graph_of(const Rect& rect) const;
  [[nodiscard]] bool read_at(uint64_t offset, std::span<char> into);

  FileReader file_;
  Rect pack_;
  std::vector<Located> graphs_;  // The pack's, and then the blocks' in row-major order.
  uint64_t bytes_read_ = 0;
};

}  // namespace patchcensus
