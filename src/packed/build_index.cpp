#include "packed/build_index.h"

#include <malloc.h>

#include "base/memory_ceiling.h"
#include "index/build/write.h"
#include "index/chips/build_chips.h"
#include "index/chips/pack_chips.h"
#include "index/fold.h"
#include "net/new_thread.h"

namespace patchcensus {
namespace {

// A build that is stopped leaves its thread's scratch buffers in any state, so it has its own.
Result<std::string> build_or(std::string no_index, const std::function<std::string()>& build) {
  std::string file;
  Result<> fits;
  on_new_thread([&] {
    try {
      fits = within_hard_limit(most_bytes_to_build_index, [&] { file = build(); });
    } catch (const std::bad_alloc&) {
      fits = fail(Problem::unavailable, "There is too little memory to build an index.");
    }
  });
  if (fits) return file;
  malloc_trim(0);
  if (fits.error().problem == Problem::unavailable) return fail(fits.error());
  return no_index;
}

}  // namespace

Result<std::string> fold_within_limit(Cells cells, const MapInfo& map, uint64_t identity) {
  return build_or(fold::write_no_fold(identity),
                  [&] { return build_fold(std::move(cells), map, identity); });
}

Result<std::string> chips_within_limit(const Cells& cells, const MapInfo& map, uint64_t identity) {
  return build_or(encode_chips(identity, {no_data}, {}),
                  [&] { return build_chips(cells, map, identity); });
}

}  // namespace patchcensus
