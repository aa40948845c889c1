#include "analyses/index_builders.h"

#include "analyses/history/history_builder.h"
#include "analyses/tables/tables_workload.h"

namespace patchcensus {

std::span<const IndexBuilder> index_builders() {
  static const std::vector<IndexBuilder> all{{tables_kind, tables::open_builder},
                                             {history_kind, open_history_builder}};
  return all;
}

const IndexBuilder* builder_of(std::string_view kind) {
  const auto found = std::ranges::find(index_builders(), kind, &IndexBuilder::kind);
  return found == index_builders().end() ? nullptr : &*found;
}

}  // namespace patchcensus
