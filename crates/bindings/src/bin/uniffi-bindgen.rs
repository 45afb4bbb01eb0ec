//! Writes the Python, Kotlin or Swift source for a built library.

fn main() {
    uniffi::uniffi_bindgen_main();
}
