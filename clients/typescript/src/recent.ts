/** A map that forgets its oldest keys. */
export class Recent<K, V> extends Map<K, V> {
  /** It is kept, since a new one would first walk over all that was deleted. */
  private readonly oldest = this.keys();

  trim(most: number): void {
    while (this.size > most) this.delete(this.oldest.next().value as K);
  }
}
