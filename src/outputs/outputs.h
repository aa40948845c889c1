// Where an analysis writes its tables and rasters, each under its name. The same calls fill files
// on one machine and the store of a cluster.
#pragma once

#include "outputs/file_frame.h"
#include "table/row_group.h"

namespace patchcensus {

// Where one output goes. Many threads may call its functions at once.
struct Destination {
  OutputForm form;

  // Takes the next part. If that goes to a store, it sets the part's checksum.
  std::function<Result<>(OutputPart& part, std::string_view bytes)> put;

  // If set, takes the place of `put`: for a file that is not Parquet, and for tests.
  TableBatchSink rows;
  FragmentSink fragments;

  // If set, makes all the parts of the job a stored output. A file is completed by its owner.
  std::function<Result<StoredOutput>(std::vector<OutputPart> parts)> complete;

  size_t raster_part_bytes = 8 << 20;  // Fragments are gathered until they have this many.
};

// By name, the outputs that a job wants.
using OutputForms = std::map<std::string, OutputForm>;
using Destinations = std::map<std::string, Destination>;

// Requires: `store` and `map` outlive them.
[[nodiscard]] Destinations destinations_in(Store& store, const std::string& folder,
                                           const OutputForms& forms, const MapInfo& map);

// One reducer's share of the outputs. For one thread at a time.
class Outputs {
 public:
  // Requires: they outlive it.
  explicit Outputs(const Destinations& destinations) : destinations_(destinations) {}
  Outputs(const Outputs&) = delete;
  Outputs& operator=(const Outputs&) = delete;

  [[nodiscard]] bool wants(const std::string& name) const { return destinations_.contains(name); }

  // These require that the job wants that output. A batch has from 1 to max_batch_rows rows.
  [[nodiscard]] Result<> write(const std::string& name, const TableBatch& batch);
  [[nodiscard]] Result<> write(const std::string& name, const RasterFragment& fragment);

  // Requires: the canvas is made of whole blocks, as far as the bounds allow.
  template <class Value>
  [[nodiscard]] Result<> write(const std::string& name, const Canvas<Value>& canvas) {
    return write(name,
                 compress_canvas(canvas, std::get<RasterLayout>(destinations_.at(name).form)));
  }

  // Takes over the parts that another reducer has written.
  void add(OutputParts parts);

  // Writes what is left, and lists all the parts.
  [[nodiscard]] Result<OutputParts> finish();

 private:
  Result<> put(const std::string& name, OutputPart part, std::string_view bytes);
  Result<> flush(const std::string& name, RasterFragment& waiting);

  const Destinations& destinations_;
  std::map<std::string, RowGroupWriter> tables_;
  std::map<std::string, std::vector<RasterFragment>> waiting_;  // One for each level.
  OutputParts parts_;
};

}  // namespace patchcensus
