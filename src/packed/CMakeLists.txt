add_layer(packed store graph TBB::tbb)
