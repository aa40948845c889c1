add_layer(packed index TBB::tbb)
