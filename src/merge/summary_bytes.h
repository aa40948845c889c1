// A summary as it travels between workers. docs/internals/formats.md gives the layout.
#pragma once

#include "grid/grid_bytes.h"
#include "grid/summary.h"

namespace patchcensus {

void write(Writer& out, const Patch& patch, const Rect& within);
[[nodiscard]] Patch read_patch(Reader& in, const Rect& within);

// Requires: its open patches are numbered as close_enclosed_patches leaves them.
void write(Writer& out, const Summary& summary);

// If `in` is still ok afterwards, the summary is safe to merge: its rims have the right lengths
// for a rectangle of this landscape, and point at patches that exist.
[[nodiscard]] Summary read_summary(Reader& in, const Frame& frame);

}  // namespace patchcensus
