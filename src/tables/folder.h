// Builds the table of one rectangle, from its cells or from the tables of its parts.
//
// A stored mistake would last. So a plain census under a random legend and each rule goes along,
// and the bytes are given out only if reading them gives that census, and if every entry agrees
// with the counts of cells and faces.
#pragma once

#include "grid/reclass.h"
#include "grid/source.h"
#include "metrics/tally.h"
#include "tables/format.h"

namespace patchcensus::tables {

// For one thread. All that it is given must lie within the frame, and add up to one rectangle.
class Folder {
 public:
  struct Piece {
    Network network;
    std::vector<Summary> plainly;  // Of each plain census.
  };

  // `classes` are the map's. Requires: `grouping` outlives it.
  Folder(const Grouping& grouping, std::span<const Code> classes, const Frame& frame,
         const SizeMetrics& metrics, uint64_t seed);

  // Requires: the cells are few enough to be folded at once even if they are noise.
  [[nodiscard]] Result<Piece> of_cells(const Cells& cells);
  [[nodiscard]] Piece of_uniform(Code code, const Rect& rect);
  [[nodiscard]] Piece of_folded(Folded part);

  // Requires: `first` lies directly west or north of `second`.
  [[nodiscard]] Result<Piece> join(Piece first, Piece second);

  void count_cells_inside(uint64_t cells) { counts_.cells_inside += cells; }

  // The stored object. It is called once, last. If the piece is all of the frame, it is closed.
  [[nodiscard]] Result<std::string> finish(Piece piece);

 private:
  struct PlainCensus {
    Frame frame;
    std::vector<Code> code_of_group;
    Reclass reclass;  // Of the map's classes.
    std::unique_ptr<Tally> tally;
    Totals of_folded;
  };

  Result<Network> fold_cells(Cells groups);
  void close_all(Network& network);
  void settle(Network& network);
  Result<Piece> within_limit(Piece piece) const;
  bool is_right(const Folded& folded, std::span<const Summary> plainly);

  const Grouping& grouping_;
  Frame frame_;
  SizeMetrics metrics_;
  uint64_t seed_;
  Reclass into_groups_;
  GroupCounts counts_;
  Tabulator tabulator_;
  Findings findings_;  // By group.
  std::vector<PlainCensus> censuses_;
};

inline constexpr uint64_t most_bytes_of_network = 160 << 20;

[[nodiscard]] tl::unexpected<Error> failed_check(const Rect& rect);

// Whether the error only says that the land is too close to noise for a table of every set.
[[nodiscard]] bool is_too_tangled(const Error& error);
[[nodiscard]] tl::unexpected<Error> too_tangled();

}  // namespace patchcensus::tables
