#include "index/pack_index.h"

#include "chips/build_chips.h"
#include "graph/build.h"

namespace patchcensus {
namespace {

constexpr FormatTag index_tag = "PCidx001";

struct Header {
  uint64_t identity = 0;
  GraphEntry graph;
  GraphEntry chips;
};

constexpr uint64_t header_bytes = index_tag.size() + sizeof(Header) + sizeof(uint64_t);

bool is_plausible(const GraphEntry& entry) {
  return entry.directory_bytes <= std::min<uint64_t>(entry.size_bytes, 1 << 24) &&
         entry.size_bytes <= 1 << 30;
}

}  // namespace

std::string build_index(const Cells& cells, const Ground* ground, uint64_t identity) {
  Writer out;
  const auto graph = build_graph(cells, ground);
  if (!graph) {
    out.fixed(Header{identity});
    return seal(index_tag, out.take());
  }
  const EncodedGraph chips = build_chips(cells, ground);
  out.fixed(Header{identity, graph->entry(), chips.entry()});
  return seal(index_tag, out.take()) + graph->bytes + chips.bytes;
}

PackIndex::PackIndex(const std::filesystem::path& path, uint64_t identity) : file_(path) {
  std::string sealed(header_bytes, '\0');
  if (!file_.read_at(0, sealed)) return;
  Reader in(unseal(index_tag, sealed).value_or(""));
  const auto header = in.fixed<Header>();
  is_open_ = in.finished() && header.identity == identity && is_plausible(header.graph) &&
             is_plausible(header.chips);
  graph_ = header.graph;
  chips_ = header.chips;
}

Result<> PackIndex::load_graph(const Reclass& reclass, Connectivity rule, LoadedGraph& graph) {
  return patchcensus::load_graph(reader_from(header_bytes), graph_, reclass, rule, graph);
}

Result<> PackIndex::load_chips(const Rect& pack, const Rect& rect, PackChips& chips) {
  const ReadAt read_at = reader_from(header_bytes + graph_.size_bytes);
  if (!has_opened_chips_) TRY(chips.open(read_at, chips_, pack));
  has_opened_chips_ = true;
  return chips.load_strips(read_at, rect);
}

ReadAt PackIndex::reader_from(uint64_t start) {
  return [this, start](uint64_t offset, std::span<char> into) {
    bytes_read_ += into.size();
    return file_.read_at(start + offset, into);
  };
}

}  // namespace patchcensus
