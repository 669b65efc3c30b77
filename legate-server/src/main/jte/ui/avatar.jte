@param String name
<span class="avatar hue-${Math.floorMod(name.hashCode(), 7)}" aria-hidden="true">${name.isEmpty() ? "?" : Character.toString(name.codePointAt(0))}</span>
